package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/keyring"
)

func TestAddMasterKeyKeepsTheTextAndTheLink(t *testing.T) {
	linkPath, targetPath := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	_, err := AddMasterKey(linkPath)
	require.ErrorIs(t, err, os.ErrNotExist, "the volume behind the link may be unmounted")

	current := keyring.GenerateMasterKey()
	text := strings.TrimSpace(string(current.AppendLine(keyring.GenerateMasterKey().AppendLine([]byte("# ")))))
	require.NoError(t, os.WriteFile(targetPath, []byte(text), 0o600))
	added, err := AddMasterKey(linkPath)
	require.NoError(t, err)
	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	require.Equal(t, string(added.AppendLine([]byte(text+"\n"))), string(content))
	_, err = os.Readlink(linkPath)
	require.NoError(t, err)
}
