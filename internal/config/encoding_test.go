package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"restripe/internal/base/certificate"
	"restripe/internal/base/keyring"
	"restripe/internal/rpc"
)

// F837.
func TestKeyFilesAreReadAsWindowsEditorsSaveThem(t *testing.T) {
	for name, format := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, CreateFirstMasterKey(directory))
			require.NoError(t, IssueCredentials(directory, nil))
			masterPath, adminPath := filepath.Join(directory, MasterKeyFileName), GetCredentialsPath(directory, AdminName)
			for _, path := range []string{masterPath, adminPath, filepath.Join(directory, AuthorityFileName)} {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				saved, err := format.NewEncoder().String(strings.ReplaceAll(string(content), "\n", "\r\n"))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
			}

			_, err := AddMasterKey(masterPath)
			require.NoError(t, err)
			masters, err := keyring.ReadMasterKeys(masterPath)
			require.NoError(t, err)
			require.Len(t, masters, 2)
			_, err = rpc.LoadCredentials(adminPath)
			require.NoError(t, err)
			_, err = certificate.NewReloader(adminPath, adminPath)
			require.NoError(t, err)
			issuer, err := LoadIssuer(directory)
			require.NoError(t, err)
			files, err := issuer.ListFiles()
			require.NoError(t, err)
			require.Contains(t, files, adminPath, "a rotation must not skip the file")
		})
	}
}
