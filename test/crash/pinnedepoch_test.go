package crash

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/tablet"
)

// The first client is pinned to epoch 0, and the second to an epoch with a quarantine.
func TestPinnedClientIsRefusedAfterARestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory := c.backUpMetadata()
	for range 2 {
		pinned := c.newPinnedAdmin()
		_, err := pinned.GetSettings(c.ctx)
		require.NoError(t, err)
		c.wipeMetadata()
		c.restoreMetadata(directory)

		// A call is unavailable until the router has discarded the term of the earlier root.
		_, err = pinned.GetSettings(c.ctx)
		assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.ReleaseQuarantine(c.ctx), tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.ForceQuarantineRelease(c.ctx), tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.Scrub(c.ctx, true), tablet.ErrOtherRestoreEpoch)
		_, err = pinned.BackUpMetadata(c.ctx, filepath.Join(t.TempDir(), "backup"))
		assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
		require.True(t, c.syncMap().Restore.HasQuarantine)
	}
}

// Such a release cannot know its restore epoch, so a retry could end the quarantine of a later restore.
func TestReleaseThatBeginsInAnOutageIsNotRetried(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.stopNodes(c.metadataNodes...)
	err := c.newPinnedAdmin().ReleaseQuarantine(c.ctx)
	require.ErrorIs(t, err, errkind.Unavailable)
	require.ErrorContains(t, err, "the release has not begun")
}

// newPinnedAdmin returns a client like that of a command.
func (c *testCluster) newPinnedAdmin() *admin.Client {
	settings := c.metadataNodes[0].settings.Admin
	settings.CredentialsFile = config.GetCredentialsPath(filepath.Dir(settings.CredentialsFile), config.AdminName)
	client, err := admin.NewClient(settings)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	client.SetRestoreEpochPinning(true)
	return client
}
