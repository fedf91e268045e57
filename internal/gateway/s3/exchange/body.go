package exchange

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"slices"

	"restripe/internal/base/budget"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/gateway/s3/xmldoc"
)

// DecodeBody reads the XML body of the request into target, with DecodeStrictly.
func (request *Request) DecodeBody(target any) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	return xmldoc.DecodeStrictly(document, target)
}

func (request *Request) openBody() (object.Body, error) {
	return request.DecodePayload(request.Body, request.HTTP.ContentLength)
}

// DecodePayload returns a body that is verified against the signature, digest and checksum in the headers.
func (request *Request) DecodePayload(source io.Reader, contentLength int64) (object.Body, error) {
	expectedMD5, err := parseContentMD5(request.Header)
	if err != nil {
		return object.Body{}, err
	}
	reader, err := payload.NewReader(payload.Source{
		Body: source, ContentLength: contentLength, Header: request.Header, Signature: request.Caller.GetSignature(),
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

// OpenObjectBody returns the body of PutObject or UploadPart, which the backend streams.
func (request *Request) OpenObjectBody() (object.Body, error) {
	request.Body.SetPacer(request.NewPacer())
	body, err := request.openBody()
	switch {
	case err != nil:
		return body, err
	case body.Size == payload.UnknownSize || request.HTTP.ContentLength == 0 && request.Header.Get("Content-Length") == "":
		return body, apierror.MissingContentLength.Errorf("the Content-Length header is missing")
	}
	return body, ValidatePayloadSize(body.Size)
}

// ReadDocument returns the whole verified body of an operation that takes XML, once the request has the memory to
// decode it.
func (request *Request) ReadDocument() ([]byte, error) {
	body, err := request.openBody()
	if err != nil {
		return nil, err
	}
	received := request.Memory.NewRequestBuffer(request.Context)
	defer received.ReleaseChunks()
	if body.Size <= xmldoc.MaxSize {
		if err := request.receiveBytes(received, io.LimitReader(body.Reader, xmldoc.MaxSize+1)); err != nil {
			return nil, err
		}
	}
	if max(body.Size, int64(received.GetSize())) > xmldoc.MaxSize {
		return nil, apierror.MaxMessageLengthExceeded.Errorf(
			"the XML document is longer than the maximum of %d bytes", xmldoc.MaxSize)
	}
	if err := request.AcquireDecodedMemory(xmldoc.EstimateDecodedSize(received)); err != nil {
		return nil, err
	}
	document := slices.Concat(received.GetChunks()...)
	if digest := md5.Sum(document); body.MD5 != nil && !bytes.Equal(digest[:], body.MD5) {
		return nil, apierror.BadDigest.Errorf(
			"the MD5 digest of the body is %x, but Content-MD5 declares %x", digest, body.MD5)
	}
	return document, nil
}

// receiveBytes copies source, which reads the request body, into received.
func (request *Request) receiveBytes(received *budget.Buffer, source io.Reader) (err error) {
	isRevoked := received.RunTransfer(func() { _, err = io.Copy(received, source) }, request.Body.InterruptRead)
	if isRevoked {
		// A deadline that is set after the last byte breaks the connection too.
		request.Body.CloseAfterResponse()
		return apierror.RequestTimeout.Errorf(
			"the XML document took more than %s to arrive while other requests waited for its memory",
			budget.MaxContendedTransferTime)
	}
	return err
}
