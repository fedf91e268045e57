package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"slices"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
)

func (call *call) openBody() (object.Body, error) {
	return call.decodePayload(call.body, call.request.ContentLength)
}

// decodePayload returns a body that is verified against the signature, digest and checksum in the headers.
func (call *call) decodePayload(source io.Reader, contentLength int64) (object.Body, error) {
	expectedMD5, err := parseContentMD5(call.header)
	if err != nil {
		return object.Body{}, err
	}
	reader, err := payload.NewReader(payload.Source{
		Body: source, ContentLength: contentLength, Header: call.header, Signature: call.signature,
	})
	if err != nil {
		return object.Body{}, err
	}
	return object.Body{Reader: reader, Size: reader.GetSize(), MD5: expectedMD5, GetChecksum: reader.GetChecksum}, nil
}

func parseContentMD5(header http.Header) ([]byte, error) {
	values := header.Values("Content-Md5")
	if len(values) == 0 {
		return nil, nil
	}
	digest, err := base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(digest) != md5.Size || len(values) > 1 {
		return nil, apierror.InvalidDigest.Errorf("Content-MD5 %q is not one base64 value of %d bytes", values, md5.Size)
	}
	return digest, nil
}

// openObjectBody returns the body of PutObject or UploadPart, which the backend streams.
func (call *call) openObjectBody() (object.Body, error) {
	call.body.pacer = call.newPacer()
	body, err := call.openBody()
	switch {
	case err != nil:
		return body, err
	case body.Size == payload.UnknownSize || call.request.ContentLength == 0 && call.header.Get("Content-Length") == "":
		return body, apierror.MissingContentLength.Errorf("the Content-Length header is missing")
	}
	return body, validatePayloadSize(body.Size)
}

// readDocument returns the whole verified body of an operation that takes XML, once the call has the memory to decode it.
func (call *call) readDocument() ([]byte, error) {
	body, err := call.openBody()
	if err != nil {
		return nil, err
	}
	received := call.memory.received.NewBuffer(call.ctx)
	defer received.ReleaseChunks()
	if body.Size <= maxDocumentSize {
		if err := call.receiveBytes(received, io.LimitReader(body.Reader, maxDocumentSize+1)); err != nil {
			return nil, err
		}
	}
	if max(body.Size, int64(received.GetSize())) > maxDocumentSize {
		return nil, apierror.MaxMessageLengthExceeded.Errorf("the XML document is longer than the maximum of %d bytes", maxDocumentSize)
	}
	tagCount := 0
	for _, chunk := range received.GetChunks() {
		tagCount += countTags(chunk)
	}
	if err := call.acquireDecodedMemory(chargePerDocumentByte*received.GetSize() + chargePerDocumentTag*tagCount); err != nil {
		return nil, err
	}
	document := slices.Concat(received.GetChunks()...)
	if digest := md5.Sum(document); body.MD5 != nil && !bytes.Equal(digest[:], body.MD5) {
		return nil, apierror.BadDigest.Errorf("the MD5 digest of the body is %x, but Content-MD5 declares %x", digest, body.MD5)
	}
	return document, nil
}

// receiveBytes copies source, which reads the request body, into received.
func (call *call) receiveBytes(received *budget.Buffer, source io.Reader) (err error) {
	isRevoked := received.RunTransfer(
		func() { _, err = io.Copy(received, source) },
		func() { _ = call.body.controller.SetReadDeadline(time.Now()) })
	if isRevoked {
		// A deadline that is set after the last byte breaks the connection too.
		call.setHeader("Connection", "close")
		return apierror.RequestTimeout.Errorf("the XML document took more than %s to arrive while other requests waited for its memory", budget.MaxContendedTransferTime)
	}
	return err
}
