package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// scanContents reads each page of pageSize contents from a snapshot of its own.
func (f *fixture) scanContents(pageSize int, visit func(tablet.Reader, ScannedContent)) {
	for start := new(ContentPosition); start != nil; {
		var err error
		start, err = runView(f, func(reader tablet.Reader, span ContentSpan) (*ContentPosition, error) {
			visitCount := 0
			return ScanContents(reader, span, func(content ScannedContent) (bool, error) {
				visit(reader, content)
				visitCount++
				return visitCount < pageSize, nil
			})
		}, ContentSpan{Bucket: f.bucket, Start: *start})
		require.NoError(f.t, err)
	}
}

func TestScanVisitsEveryVersionOnceForAnyPageSize(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	var expected []string
	for key, versionCount := range slices.All([]int{2, 1, contentBufferSize + 2}) {
		name := []string{"a", "a\x00", "b"}[key]
		start := len(expected)
		for range versionCount {
			expected = slices.Insert(expected, start, name+string(f.requireVersion(name, Object{})))
		}
		expected = append(expected, name+f.createUpload(name).Content.String())
	}
	for _, pageSize := range []int{1, 2, 3, 4, 5, 6, 7, len(expected), len(expected) + 1} {
		var visited []string
		f.scanContents(pageSize, func(_ tablet.Reader, content ScannedContent) {
			visited = append(visited, content.Position.Key+string(content.VersionID)+content.UploadID)
			require.LessOrEqual(t, len(visited), len(expected))
		})
		require.Equal(t, expected, visited, "page size %d", pageSize)
	}
}

func TestScanVisitsAVersionThatBecomesCurrentOrNoncurrentOnce(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	older, newer := f.requireVersion("a", Object{}), f.requireVersion("a", Object{})
	overwritten, last := f.requireVersion("b", Object{}), f.requireVersion("c", Object{})
	var visited []VersionID
	f.scanContents(1, func(_ tablet.Reader, content ScannedContent) {
		visited = append(visited, content.VersionID)
		switch content.VersionID {
		case newer:
			f.deleteTargets(DeleteTarget{Key: "a", VersionID: newer})
		case overwritten:
			f.requireVersion("b", Object{})
		}
	})
	require.Equal(t, []VersionID{newer, older, overwritten, last}, visited)
}
