package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

var testSizes = SizeMix{{Min: 0, Max: 100, Weight: 3}, {Min: 4096, Max: 4096, Weight: 1}}

func listObjects(t *testing.T, dataSet DataSet) (live, deleted []Object) {
	live, deleted, err := dataSet.ListObjects()
	require.NoError(t, err)
	return live, deleted
}

func TestDataSetIsDeterminedByItsFields(t *testing.T) {
	all, _ := listObjects(t, DataSet{Seed: 7, Sizes: testSizes, Count: 2000})
	var totalSize int64
	for _, object := range all[:500] {
		totalSize += object.Size
	}
	require.InEpsilon(t, 500*(0.75*50+0.25*4096), totalSize, 0.2)
	bySize, _ := listObjects(t, DataSet{Seed: 7, Sizes: testSizes, TotalSize: totalSize})
	require.Equal(t, all[:500], bySize)

	_, half := listObjects(t, DataSet{Seed: 7, Sizes: testSizes, Count: 2000, DeletedFraction: 0.5})
	live, deleted := listObjects(t, DataSet{Seed: 7, Sizes: testSizes, Count: 2000, DeletedFraction: 0.75})
	require.InDelta(t, 1500, len(deleted), 60)
	require.Subset(t, deleted, half)
	require.ElementsMatch(t, all, append(live, deleted...))
}

func TestInvalidDataSetIsRefused(t *testing.T) {
	for _, dataSet := range []DataSet{{Count: -1}, {Count: 1, TotalSize: 1}, {Count: maxDataSetCount + 1}} {
		dataSet.Sizes = testSizes
		_, _, err := dataSet.ListObjects()
		require.ErrorIs(t, err, errkind.Invalid)
	}
}

func TestVerifyDataSetChecksLiveAndDeletedKeys(t *testing.T) {
	client, options := newFakeClient(t, noFault), BatchOptions{Concurrency: 4}
	all, _ := listObjects(t, DataSet{Sizes: testSizes, Count: 40})
	live, deleted := listObjects(t, DataSet{Sizes: testSizes, Count: 40, DeletedFraction: 0.75})
	otherSeed, _ := listObjects(t, DataSet{Seed: 1, Sizes: testSizes, Count: 40})
	countWrongAnswers := func(live, deleted []Object) int {
		report, err := client.VerifyDataSet(t.Context(), live, deleted, options)
		require.Equal(t, report.WrongAnswerCount > 0, err != nil)
		return report.WrongAnswerCount
	}
	_, err := client.LoadObjects(t.Context(), all, options)
	require.NoError(t, err)
	require.Zero(t, countWrongAnswers(all, nil))
	require.Equal(t, 40, countWrongAnswers(otherSeed, nil))
	require.Equal(t, len(deleted), countWrongAnswers(live, deleted))
	_, err = client.RemoveObjects(t.Context(), deleted, options)
	require.NoError(t, err)
	require.Zero(t, countWrongAnswers(live, deleted))
	require.Equal(t, len(deleted), countWrongAnswers(all, nil))
}

func TestParseMixes(t *testing.T) {
	sizes, err := ParseSizeMix("0-100:3,4k")
	require.NoError(t, err)
	require.Equal(t, testSizes, sizes)
	for _, text := range []string{"", "4k,", "2k-1k", "4k:0", "4k:x", "-1", "6TiB"} {
		_, err := ParseSizeMix(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
	}
	for _, text := range []string{"", "head", "get,get", "get:0", "get,delete"} {
		_, err := ParseOperationMix(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
	}
}

func FuzzMixesRoundTrip(f *testing.F) {
	f.Add("4KiB:90,64KiB-512KiB:9,1GiB")
	f.Add("GET:90,put,delete:2")
	f.Fuzz(func(t *testing.T, text string) {
		if sizes, err := ParseSizeMix(text); err == nil {
			parsed, err := ParseSizeMix(sizes.String())
			require.NoError(t, err)
			require.Equal(t, sizes, parsed)
			require.NotEqual(t, -1, sizes.findClass(sizes.selectSize(DataSet{}.newRandom(0))))
		}
		if mix, err := ParseOperationMix(text); err == nil {
			parsed, err := ParseOperationMix(mix.String())
			require.NoError(t, err)
			require.Equal(t, mix, parsed)
		}
	})
}
