package object_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreationStoresTags(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	g := c.createS3Bucket(t)
	const tag = "<Tag><Key>purpose</Key><Value>backup</Value></Tag>"
	formatRequest := func(tags string) string {
		return "<CreateBucketConfiguration><Tags>" + tags + "</Tags></CreateBucketConfiguration>"
	}
	g.requireStatus(http.StatusConflict, http.MethodPut, "", nil, formatRequest(tag))
	g.bucket += "-tagged"
	g.requireStatus(http.StatusBadRequest, http.MethodPut, "", nil, formatRequest(tag+tag))
	g.requireStatus(http.StatusOK, http.MethodPut, "", nil, formatRequest(tag))
	require.Contains(t, g.requireStatus(http.StatusOK, http.MethodGet, "?tagging", nil, "").body, tag)
}
