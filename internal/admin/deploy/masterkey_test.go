package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

func TestMasterKeyReachesOnlyGatewaysAndIsNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	hosts, err := ParseHosts("a roles=gateway\nb roles=metadata,storage")
	require.NoError(t, err)
	writeFiles := func() error {
		_, err := WriteFiles(directory, hosts, NewDefaultOptions())
		return err
	}
	readKeys := func(path string) keyring.MasterKeys {
		keys, err := keyring.ReadMasterKeys(path)
		require.NoError(t, err)
		return keys
	}
	adminPath := filepath.Join(directory, config.MasterKeyFileName)
	gatewayPath := filepath.Join(directory, hostsSubdirectory, "a", config.MasterKeyFileName)
	require.NoError(t, writeFiles())
	first := readKeys(adminPath)
	require.Len(t, first, 1)
	require.Equal(t, first, readKeys(gatewayPath))
	require.NoFileExists(t, filepath.Join(directory, hostsSubdirectory, "b", config.MasterKeyFileName))

	added, err := config.AddMasterKey(adminPath)
	require.NoError(t, err)
	require.NoError(t, writeFiles())
	require.Equal(t, append(first, added), readKeys(gatewayPath))

	require.NoError(t, config.WriteMasterKeys(adminPath, first))
	require.ErrorContains(t, writeFiles(), "lacks master key "+added.String())
	require.NoError(t, os.Remove(adminPath))
	require.ErrorContains(t, writeFiles(), "lacks master key "+first[0].String())
	require.Len(t, readKeys(gatewayPath), 2)

	// This is the directory of an earlier release.
	require.NoError(t, os.Remove(gatewayPath))
	require.NoError(t, writeFiles())
	require.NoFileExists(t, adminPath)
	require.NoFileExists(t, gatewayPath)
}
