package s3

import (
	"encoding/xml"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
)

func FuzzRequestDocuments(f *testing.F) {
	f.Add([]byte("<Delete" + namespaceAttribute + "><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId></Object></Delete>"))
	f.Add([]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag><ChecksumSHA1>b</ChecksumSHA1></Part>" +
		"<Part><PartNumber>2</PartNumber></Part></CompleteMultipartUpload>"))
	f.Fuzz(func(t *testing.T, document []byte) {
		if request, err := parseDeleteRequest(document); err != nil {
			require.ErrorAs(t, err, new(*apierror.Error))
		} else {
			require.NotEmpty(t, request.Entries)
			for _, entry := range request.Entries {
				if target, err := entry.parseTarget(); err != nil {
					require.ErrorAs(t, err, new(*apierror.Error))
				} else {
					require.True(t, target.Key != "" && len(target.Key) <= 1024 && utf8.ValidString(target.Key), "key %q", target.Key)
				}
			}
		}
		references, err := parsePartReferences(document)
		if err != nil {
			require.ErrorAs(t, err, new(*apierror.Error))
		}
		previousNumber := 0
		for _, reference := range references {
			require.True(t, previousNumber < reference.Number && reference.Number <= 10_000, "part number %d", reference.Number)
			previousNumber = reference.Number
		}
	})
}

// A client must read the same key or fail to parse; it must never read a different key.
func FuzzKeyText(f *testing.F) {
	for _, key := range append([]string{"]]>", "\x01", "\uffff", "\ufffd"}, unusualKeys...) {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		key = strings.ToValidUTF8(key, "")
		document, err := xml.Marshal(commonPrefix{xmlText(key)})
		require.NoError(t, err)
		var decoded struct{ Prefix string }
		if xml.Unmarshal(document, &decoded) == nil {
			require.Equal(t, key, decoded.Prefix)
		} else {
			require.Regexp(t, `[\x00-\x08\x0B\x0C\x0E-\x1F\x{FFFE}\x{FFFF}]`, key)
		}
	})
}
