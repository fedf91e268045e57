package s3

import (
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// parsePutRequest returns a request without a body.
func (call *call) parsePutRequest() (request object.PutRequest, err error) {
	request = object.PutRequest{Bucket: call.bucket, Key: call.key}
	if request.Attributes, err = parseAttributes(call.header, call.now); err != nil {
		return request, err
	}
	request.Condition, err = call.parseWriteCondition()
	return request, err
}

func (call *call) putObject() error {
	request, err := call.parsePutRequest()
	if err != nil {
		return err
	}
	if request.Body, err = call.openObjectBody(); err != nil {
		return err
	}
	_, err = call.storeObject(request)
	return err
}

// storeObject writes an object, and sets the response headers that describe it.
func (call *call) storeObject(request object.PutRequest) (metadata.Object, error) {
	if request.Body.GetChecksum().Algorithm == "" {
		request.Body = request.Body.AddChecksum(getChecksumAlgorithm(call.header))
	}
	var err error
	if request.Body.DataKey, request.Condition.IfDefaultEncryption, err = call.createDataKey(); err != nil {
		return metadata.Object{}, err
	}
	version, err := call.backend.PutObject(call.ctx, request)
	if err == nil {
		call.setEncryptionHeaders(version.Encryption)
		call.setVersionHeaders(version)
		call.setHeader("ETag", quoteETag(version.ETag))
		call.setObjectChecksumHeaders(version, version.Checksum)
	}
	return version, err
}
