package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestObjectChecksum(t *testing.T) {
	// The parts are "1234" and "56789".
	parts := []Part{
		{Number: 1, Size: 4, Checksum: Checksum{"CRC32", "m+Pgow=="}},
		{Number: 2, Size: 5, Checksum: Checksum{"CRC32", "Ex2gcA=="}},
	}
	fullObject, composite := Checksum{"CRC32", "y/Q5Jg=="}, Checksum{"CRC32", "rBMwBw==-2"}
	fullObjectScheme, compositeScheme := ChecksumScheme{
		"CRC32",
		FullObjectChecksum,
	}, ChecksumScheme{
		"CRC32",
		CompositeChecksum,
	}
	for index, test := range []struct {
		scheme       ChecksumScheme
		completion   Completion
		expected     Checksum
		expectedKind errkind.Kind
	}{
		{},
		{scheme: fullObjectScheme, expected: fullObject},
		{scheme: compositeScheme, expected: composite},
		{scheme: compositeScheme, completion: Completion{Checksum: Checksum{"CRC32", "rBMwBw=="}}, expected: composite},
		{completion: Completion{Checksum: fullObject}, expected: fullObject},
		{completion: Completion{Checksum: composite}, expected: composite},
		{scheme: compositeScheme, completion: Completion{Checksum: fullObject}, expectedKind: ErrBadChecksum},
		{scheme: compositeScheme, completion: Completion{Checksum: Checksum{"CRC32", "rBMwBw==-3"}}, expectedKind: ErrBadChecksum},
		{scheme: compositeScheme, completion: Completion{ChecksumType: FullObjectChecksum}, expectedKind: ErrBadChecksum},
		{scheme: compositeScheme, completion: Completion{Checksum: Checksum{"CRC32C", fullObject.Value}}, expectedKind: errkind.Invalid},
		{completion: Completion{Checksum: Checksum{"CRC32C", fullObject.Value}}, expectedKind: errkind.Invalid},
	} {
		computed, err := test.completion.computeChecksum(test.scheme, parts)
		require.Equal(t, test.expectedKind, errkind.GetKind(err), "case %d: %v", index, err)
		require.Equal(t, test.expected, computed, "case %d", index)
	}
}

func TestCompletionRenumbersParts(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	f.uploadPart(upload, 1, 10)
	references := []PartReference{
		f.uploadPart(upload, 2, minPartSize),
		f.uploadPart(upload, 3, minPartSize, 1),
		f.uploadPart(upload, 9),
	}
	f.uploadPart(upload, 4, 11)
	wrongSize := CompleteUploadRequest{upload, Completion{Parts: references, Size: new(int64(2 * minPartSize))}}
	require.ErrorIs(t, applyUpdate(f, completeUpload, wrongSize), errkind.Invalid)
	_, err := f.completeUpload(upload, references...)
	require.NoError(t, err)

	f.collectGarbage(getFutureTime())
	expected := []Part{
		{Number: 1, Size: minPartSize},
		{Number: 2, Size: minPartSize + 1, Offset: minPartSize},
		{Number: 3, Offset: 2*minPartSize + 1},
	}
	for afterNumber := range expected {
		parts, err := runView(f, scanParts, ListPartsRequest{upload, afterNumber, 10})
		require.NoError(t, err)
		require.Equal(t, expected[afterNumber:], parts)
	}
	f.deleteKeys("key")
	f.requireNoLeak()
	_, err = runView(f, listObjectParts, ListPartsRequest{upload, 0, 1})
	require.ErrorIs(t, err, errkind.Unavailable)
}

func TestCopyOntoItselfCannotUndoAnotherWrite(t *testing.T) {
	f := newFixture(t)
	address := f.createUpload("key").ObjectAddress
	readCondition := func() WriteCondition {
		response, err := runView(f, getObject, GetRequest{ObjectAddress: address})
		require.NoError(t, err)
		return WriteCondition{IfContent: response.Object.Content}
	}
	f.putObject("key", 1)
	request := ReplaceAttributesRequest{
		ObjectAddress: address,
		Attributes:    Attributes{Tags: map[string]string{"a": "b"}},
		Condition:     readCondition(),
	}
	f.putObject("key", 2)
	require.ErrorIs(t, applyUpdate(f, replaceAttributes, request), errkind.Unavailable)

	request.Condition = readCondition()
	require.NoError(t, applyUpdate(f, replaceAttributes, request))
	f.collectGarbage(getFutureTime())
	f.requireLiveBytes(2)
	f.deleteKeys("key")
	require.ErrorIs(t, applyUpdate(f, replaceAttributes, request), ErrNoSuchKey)
}

func TestPartsReportNoChecksumOfFormerAlgorithm(t *testing.T) {
	f := newFixture(t)
	upload, partChecksum := f.createUpload("key"), Checksum{"CRC32", "m+Pgow=="}
	partRequest := newPartRequest(f.writeBody(upload, NewBodyID(), 4), 1)
	partRequest.Part.Checksum = partChecksum
	require.NoError(t, applyUpdate(f, commitPart, partRequest))
	_, err := f.completeUpload(upload, PartReference{Number: 1, ETag: partRequest.Part.ETag})
	require.NoError(t, err)
	for _, step := range []struct{ objectChecksum, expected Checksum }{
		{Checksum{}, partChecksum}, {Checksum{"CRC32C", "9jr07g=="}, Checksum{}}, {partChecksum, partChecksum},
	} {
		require.NoError(
			t,
			applyUpdate(
				f,
				replaceAttributes,
				ReplaceAttributesRequest{ObjectAddress: upload.ObjectAddress, Checksum: step.objectChecksum},
			),
		)
		response, err := runView(
			f,
			getObject,
			GetRequest{ObjectAddress: upload.ObjectAddress, Parts: PartSelection{Limit: 1}},
		)
		require.NoError(t, err)
		require.Equal(t, step.expected, response.Parts[0].Checksum)
	}
}
