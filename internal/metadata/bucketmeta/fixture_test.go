package bucketmeta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/metadatatest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// fixture is an empty root tablet.
type fixture struct {
	t      *testing.T
	leader *tablet.Leader
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t: t, leader: tablettest.StartLeader(t)}
}

func runUpdate[Request, Response any](
	f *fixture,
	update func(*tablet.Transaction, Request) (Response, error),
	request Request,
) (Response, error) {
	return tablet.Update(
		f.t.Context(),
		f.leader,
		tablet.RequestID{},
		"",
		func(transaction *tablet.Transaction) (Response, error) {
			return update(transaction, request)
		},
	)
}

// applyUpdate is runUpdate without the response.
func applyUpdate[Request, Response any](
	f *fixture,
	update func(*tablet.Transaction, Request) (Response, error),
	request Request,
) error {
	_, err := runUpdate(f, update, request)
	return err
}

func runView[Request, Response any](
	f *fixture,
	read func(tablet.Reader, Request) (Response, error),
	request Request,
) (Response, error) {
	return tablet.View(
		f.t.Context(),
		f.leader,
		func(reader tablet.Reader) (Response, error) { return read(reader, request) },
	)
}

// countReads is runView with a metadatatest.CountingReader. It requires that read succeeds.
func countReads[Request, Response any](
	f *fixture,
	read func(tablet.Reader, Request) (Response, error),
	request Request,
) (Response, map[byte]int) {
	readCounts := map[byte]int{}
	response, err := runView(f, func(reader tablet.Reader, request Request) (Response, error) {
		return read(metadatatest.CountingReader{Reader: reader, ReadCounts: readCounts}, request)
	}, request)
	require.NoError(f.t, err)
	return response, readCounts
}

func (f *fixture) requireUpdate(update func(*tablet.Transaction) error) {
	f.t.Helper()
	require.NoError(f.t, tablet.UpdateLocally(f.t.Context(), f.leader, "", update))
}

func (f *fixture) createBucket(bucket Bucket) error {
	_, err := ServeCreateBucket(f.t.Context(), f.leader, tablet.RequestID{}, bucket)
	return err
}
