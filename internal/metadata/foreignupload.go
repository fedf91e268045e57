package metadata

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Methods of a multipart upload whose parts are in another tablet than its record. Each change of the parts, and each
// attempt to complete them, first gets a new fence from the owner. That keeps all earlier attempts from committing,
// so the home may discard what they have prepared. A gateway that stops at any step thus blocks nobody.
const (
	// FenceUpload is a method of the owner. It returns the upload with its new fence in FencedAt.
	FenceUpload tablet.Method[ContentAddress, Upload] = "metadata.FenceUpload"
	// PrepareCompletion follows, on the home. It returns the fields of the version that depend on the parts.
	PrepareCompletion tablet.Method[PreparationRequest, Object] = "metadata.PrepareCompletion"
	// CommitCompletion follows, on the owner. It replaces the upload with a version.
	CommitCompletion tablet.Method[CompletionCommit, Object] = "metadata.CommitCompletion"
	// FindCompletedUpload is a method of the owner. It returns the foreign version that an upload has become.
	FindCompletedUpload tablet.Method[ContentAddress, Object] = "metadata.FindCompletedUpload"
	// RepeatCompletion follows, on the home. It returns the result of the completion, except for its VersionID.
	RepeatCompletion tablet.Method[CompleteUploadRequest, Object] = "metadata.RepeatCompletion"
	// RepeatDecidedCompletion is a method of the home, for an upload of which the owner has neither a record nor a
	// version. It returns the whole result of the completion, and requires release.Level5.
	RepeatDecidedCompletion tablet.Method[CompleteUploadRequest, Object] = "metadata.RepeatDecidedCompletion"
	// FindUndeliveredCompletion follows ErrUndecided, on any tablet, and requires release.Level5. It returns the VersionID
	// of a commit in its outbox, which allows RepeatCompletion, or ErrNoSuchUpload for an abort, or else ErrUndecided.
	FindUndeliveredCompletion tablet.Method[ContentAddress, VersionID] = "metadata.FindUndeliveredCompletion"
	// ListForeignParts is ListParts on the home, without the ChecksumScheme.
	ListForeignParts tablet.Method[ListPartsRequest, PartPage] = "metadata.ListForeignParts"
)

// ErrFenced means that another request on an upload has got a later fence. The request has had no effect.
const ErrFenced errkind.Kind = "upload fenced"

// ErrUndecided means that the owner's commit or abort of a prepared completion has not reached the home yet.
const ErrUndecided errkind.Kind = "completion undecided"

// maxSearchedVersionCount bounds the noncurrent versions among which FindCompletedUpload looks.
const maxSearchedVersionCount = 256

// assembly is a completion that the owner may have committed. Its segments exist, so the version is readable at once,
// but the parts keep their numbers until the commitMessage arrives, so a later fence can undo it.
type assembly struct {
	Fence int64 `cbor:"1,keyasint"`
	// PartNumbers is ascending.
	PartNumbers []int             `cbor:"2,keyasint"`
	Receipt     completionReceipt `cbor:"3,keyasint"`
}

// PreparationRequest has the fields of the upload that FenceUpload has returned.
type PreparationRequest struct {
	CompleteUploadRequest
	Fence          int64
	ChecksumScheme ChecksumScheme
	// Encryption requires release.Level5.
	Encryption datakey.Policy `cbor:",omitzero"`
}

// CompletionCommit has the Fence of a PreparationRequest, and its result.
type CompletionCommit struct {
	ContentAddress
	Fence     int64
	Object    Object
	Condition WriteCondition
}

func newForeignUploadError(address ContentAddress) error {
	return ErrForeignContent.Errorf("key %q has moved since the start of upload %s", address.Key, address.Content)
}

func newFencedError(address ContentAddress) error {
	return ErrFenced.Errorf("a concurrent request has changed upload %s of key %q", address.Content, address.Key)
}

// fenceUpload derives the fence from the time, so that it soon exceeds those that a restore has lost.
func fenceUpload(transaction *tablet.Transaction, address ContentAddress) (Upload, error) {
	upload, err := getUpload(transaction, address)
	if err == nil && upload.Home == 0 {
		err = errkind.Invalid.Errorf("upload %s of key %q is not foreign", address.Content, address.Key)
	}
	upload.FencedAt = max(upload.FencedAt+1, transaction.GetTime().UnixMicro())
	uploadTable.Put(transaction, address.getUploadKey(), upload)
	return upload, err
}

// findPendingUpload returns nil unless this tablet is the home of a foreign upload with that address.
func findPendingUpload(reader tablet.Reader, address ContentAddress) (*pendingContent, error) {
	pending, _, err := pendingTable.Get(reader, address.Content[:])
	if !pending.IsUpload || pending.Address != address.ObjectAddress {
		return nil, err
	}
	return &pending, nil
}

func requirePendingUpload(reader tablet.Reader, address ContentAddress) (*pendingContent, error) {
	pending, err := findPendingUpload(reader, address)
	if pending == nil {
		return nil, cmp.Or(err, newNoSuchUploadError(address))
	}
	return pending, nil
}

// discardAssembly undoes the assembly of an earlier fence, if there is one. It fails for that of a later fence.
func (pending *pendingContent) discardAssembly(transaction *tablet.Transaction, content ContentID, fence int64) error {
	if pending.Assembly == nil {
		return nil
	}
	if pending.Assembly.Fence >= fence {
		return newFencedError(ContentAddress{pending.Address, content})
	}
	pending.Assembly = nil
	pendingTable.Put(transaction, content[:], *pending)
	return segmentTable.DeletePrefix(transaction, content[:])
}

func (isUnreadable UnreadableExtentCheck) prepareCompletion(
	transaction *tablet.Transaction, request PreparationRequest,
) (Object, error) {
	pending, err := requirePendingUpload(transaction, request.ContentAddress)
	if err != nil {
		return Object{}, err
	}
	if err := pending.discardAssembly(transaction, request.Content, request.Fence); err != nil {
		return Object{}, err
	}
	object, parts, err := isUnreadable.assembleObject(transaction, request.CompleteUploadRequest, request.ChecksumScheme)
	if err != nil {
		return Object{}, err
	}
	receipt := newReceipt(request.CompleteUploadRequest, object, request.Encryption)
	pending.Assembly = &assembly{Fence: request.Fence, Receipt: receipt}
	for _, part := range parts.selected {
		pending.Assembly.PartNumbers = append(pending.Assembly.PartNumbers, part.Number)
	}
	pendingTable.Put(transaction, request.Content[:], *pending)
	return object, nil
}

func commitCompletion(transaction *tablet.Transaction, request CompletionCommit) (Object, error) {
	upload, err := getUpload(transaction, request.ContentAddress)
	if err != nil {
		return Object{}, err
	}
	if upload.Home == 0 || upload.FencedAt != request.Fence {
		return Object{}, newFencedError(request.ContentAddress)
	}
	object, err := publishUpload(transaction, request.ContentAddress, upload, request.Object, request.Condition)
	decision := message{Kind: commitMessage, Content: upload.ID, Fence: request.Fence, VersionID: object.VersionID}
	enqueueUploadEnd(transaction, upload.Home, decision)
	return object, err
}

// divideParts returns what selectParts has returned for the assembly.
func (prepared *assembly) divideParts(reader tablet.Reader, content ContentID) (parts partDivision, err error) {
	request := ListPartsRequest{ContentAddress: ContentAddress{Content: content}, Limit: math.MaxInt}
	uploaded, err := scanParts(reader, request)
	var offset int64
	for _, part := range uploaded {
		if _, isSelected := slices.BinarySearch(prepared.PartNumbers, part.Number); !isSelected {
			parts.unused = append(parts.unused, part)
			continue
		}
		part.Offset = offset
		offset += part.Size
		parts.selected = append(parts.selected, part)
	}
	return parts, err
}

// finishAssembly leaves the records that a local completion would have left.
func (pending pendingContent) finishAssembly(transaction *tablet.Transaction, decision message) error {
	parts, err := pending.Assembly.divideParts(transaction, decision.Content)
	parts.renumberParts(transaction, decision.Content)
	pending.Assembly.Receipt.storeReceipt(transaction, decision.Content, decision.VersionID)
	return err
}

// scanCompletedParts is scanParts for the content of a version, whose commitMessage may not have arrived.
func scanCompletedParts(reader tablet.Reader, request ListPartsRequest) ([]Part, error) {
	pending, _, err := pendingTable.Get(reader, request.Content[:])
	if err != nil {
		return nil, err
	}
	if pending.Assembly == nil {
		return scanParts(reader, request)
	}
	division, err := pending.Assembly.divideParts(reader, request.Content)
	parts := division.listCompletedParts()
	parts = parts[min(request.AfterNumber, len(parts)):]
	return parts[:min(request.Limit, len(parts))], err
}

func findCompletedUpload(reader tablet.Reader, address ContentAddress) (Object, error) {
	versions, err := loadVersionsForRead(reader, address.ObjectAddress)
	if err != nil {
		return Object{}, err
	}
	isResult := func(version Object) bool {
		return version.Content == address.Content && version.PartCount > 0 && version.Home != 0
	}
	if versions.listed != nil && isResult(*versions.listed) {
		return *versions.listed, nil
	}
	history, err := historyTable.List(reader, table.Span{Prefix: address.getObjectKey()}, maxSearchedVersionCount)
	for _, row := range history {
		if isResult(row.Record) {
			return row.Record, nil
		}
	}
	return Object{}, cmp.Or(err, newNoSuchUploadError(address))
}

// repeatLocalCompletion answers a completion on the owner of an upload that no longer exists.
func repeatLocalCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	switch _, err := findCompletedUpload(reader, request.ContentAddress); {
	case err == nil:
		return Object{}, newForeignUploadError(request.ContentAddress)
	case !errors.Is(err, ErrNoSuchUpload):
		return Object{}, err
	}
	return repeatStoredCompletion(reader, request)
}

// repeatForeignCompletion may use the receipt of an assembly, because its caller has found the version or its
// commitMessage.
func repeatForeignCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	pending, _, err := pendingTable.Get(reader, request.Content[:])
	if err != nil {
		return Object{}, err
	}
	if pending.Assembly != nil {
		return pending.Assembly.Receipt.repeatCompletion(reader, request)
	}
	return repeatStoredCompletion(reader, request)
}

// repeatDecidedCompletion must not use the receipt of an assembly: the owner may have refused the commit, and then
// aborted the upload.
func repeatDecidedCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	pending, _, err := pendingTable.Get(reader, request.Content[:])
	if err != nil {
		return Object{}, err
	}
	if pending.Assembly != nil && pending.Assembly.Receipt.isRepeatedBy(request) {
		return Object{}, newUndecidedError(request.ContentAddress)
	}
	return repeatStoredCompletion(reader, request)
}

func newUndecidedError(address ContentAddress) error {
	return ErrUndecided.Errorf(
		"the outcome of upload %s of key %q has not reached the tablet of its parts", address.Content, address.Key)
}

// findUndeliveredCompletion need not own the key, because a decision is final in whichever outbox it is.
func findUndeliveredCompletion(reader tablet.Reader, address ContentAddress) (VersionID, error) {
	for _, kind := range []messageKind{commitMessage, abortMessage} {
		key := message{Kind: kind, Content: address.Content}.getOutboxKey(address.Content.GetUploadHome())
		switch decision, isFound, err := outboxTable.Get(reader, key); {
		case err != nil:
			return "", err
		case isFound && kind == commitMessage:
			return decision.VersionID, nil
		case isFound:
			return "", newNoSuchUploadError(address)
		}
	}
	return "", newUndecidedError(address)
}

func (isUnreadable UnreadableExtentCheck) listForeignParts(
	reader tablet.Reader,
	request ListPartsRequest,
) (PartPage, error) {
	if _, err := requirePendingUpload(reader, request.ContentAddress); err != nil {
		return PartPage{}, err
	}
	return isUnreadable.readPartPage(reader, request)
}
