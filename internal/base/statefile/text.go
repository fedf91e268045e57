package statefile

import (
	"bytes"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads a file that an operator may have saved with an editor. It converts UTF-16 to UTF-8, and removes each
// byte order mark, including those of concatenated files.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil), err
}
