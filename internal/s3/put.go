package s3

import (
	"restripe/internal/metadata"
	"restripe/internal/object"
	"restripe/internal/s3/payload"
)

func (call *call) putObject() (err error) {
	request := object.PutRequest{Bucket: call.bucket, Key: call.key}
	if request.Attributes, err = parseAttributes(call.header); err != nil {
		return err
	}
	if request.Condition, err = parseWriteCondition(call.header); err != nil {
		return err
	}
	if request.Body, err = call.openObjectBody(); err != nil {
		return err
	}
	version, err := call.backend.PutObject(call.ctx, request)
	if err != nil {
		return err
	}
	call.setHeader("ETag", quoteETag(version.ETag))
	call.setObjectChecksumHeaders(version.Checksum)
	return nil
}

func (call *call) setChecksumHeader(checksum metadata.Checksum) {
	if checksum.Algorithm != "" {
		call.setHeader(payload.GetChecksumHeader(checksum.Algorithm), checksum.Value)
	}
}

func (call *call) setObjectChecksumHeaders(checksum metadata.Checksum) {
	if checksum.Algorithm != "" {
		call.setChecksumHeader(checksum)
		call.setHeader("x-amz-checksum-type", "FULL_OBJECT")
	}
}
