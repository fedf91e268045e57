package xmldoc

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A client must read the same key or fail to parse; it must never read a different key.
func FuzzKeyText(f *testing.F) {
	for _, key := range []string{
		"]]>", "\x01", "\uffff", "\ufffd", " padded ", "日本語/é/😀", "<tag>&amp;\"'", "line\r\nbreak\t",
		"back\\slash", "~!*()$,:@", strings.Repeat("k", 1024),
	} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		key = strings.ToValidUTF8(key, "")
		document, err := xml.Marshal(struct {
			XMLName xml.Name `xml:"CommonPrefixes"`
			Prefix  Text
		}{Prefix: Text(key)})
		require.NoError(t, err)
		var decoded struct{ Prefix string }
		if xml.Unmarshal(document, &decoded) == nil {
			require.Equal(t, key, decoded.Prefix)
		} else {
			require.Regexp(t, `[\x00-\x08\x0B\x0C\x0E-\x1F\x{FFFE}\x{FFFF}]`, key)
		}
	})
}
