package objectapi

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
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

func TestLargestValidDocumentsAreAccepted(t *testing.T) {
	request, err := parseDeleteRequest([]byte(strings.ReplaceAll(newLargeDeletion(), "0", "&quot;")))
	require.NoError(t, err)
	require.Len(t, request.Entries, maxDeleteKeyCount)
	parts := repeatNumbered("\n  <Part"+namespaceAttribute+">\n    <PartNumber>%d</PartNumber>\n    <ETag>a</ETag>\n  </Part>", exchange.MaxPartNumber+1)
	references, err := parsePartReferences([]byte("<CompleteMultipartUpload>" + strings.SplitN(parts, "</Part>", 2)[1] + "</CompleteMultipartUpload>"))
	require.NoError(t, err)
	require.Len(t, references, exchange.MaxPartNumber)
}

func TestRefusedDocumentsAllocateLittle(t *testing.T) {
	const object = "<Object><Key>a</Key></Object>"
	for name, text := range map[string]string{
		"attributes of one element": "<Delete" + strings.Repeat(` a=""`, 1_600_000) + ">" + object + "</Delete>",
		"attributes of many":        "<Delete>" + object + strings.Repeat("<a"+strings.Repeat(` a=""`, 200)+"/>", 8000) + "</Delete>",
		"nesting":                   "<Delete>" + strings.Repeat("<a>", 150_000),
		"children":                  "<Delete>" + strings.Repeat("<Object/>", 150_000) + "</Delete>",
		"quoted text":               "<Delete><Object><Key>a</Key><Size>" + strings.Repeat(strings.Repeat("\x7f", 8000)+"<!---->", 1000) + "</Size></Object></Delete>",
	} {
		document := []byte(text)
		allocatedBytes := measureAllocatedBytes(func() {
			_, err := parseDeleteRequest(document)
			assert.Error(t, err, name)
		})
		assert.Less(t, allocatedBytes, 12<<20, name)
	}
}

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

const namespaceAttribute = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`

func repeatNumbered(format string, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

func newLargeDeletion() string {
	return "<Delete>" + repeatNumbered("<Object><Key>%01024d</Key></Object>", maxDeleteKeyCount) + "</Delete>"
}
