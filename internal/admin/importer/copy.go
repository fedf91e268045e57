package importer

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/metadata"
)

const (
	minPartSize, maxPartSize, maxPartCount = 5 << 20, 5 << 30, 10_000
	// defaultPartSize divides a version whose own parts are unknown.
	defaultPartSize = 64 << 20
	partConcurrency = 4
	abortTimeout    = 10 * time.Second
)

func (run *importer) newOriginHeader(next version, target history) http.Header {
	header := http.Header{}
	header.Set(exchange.OriginVersionHeader, string(next.id))
	header.Set(exchange.OriginTimeHeader, time.Unix(next.unixSeconds, 0).UTC().Format(time.RFC3339))
	if !next.isDeleteMarker {
		header.Set(exchange.OriginETagHeader, next.etag)
	}
	if len(target) > 0 {
		latest := target[len(target)-1]
		header.Set(exchange.OriginPreviousHeader, fmt.Sprintf("%s@%d", latest.id, latest.unixSeconds))
	}
	if run.options.MayRestoreDeleted {
		header.Set(exchange.OriginRestoreHeader, "true")
	}
	return header
}

// copyVersion checks the bytes before the commit: against the source's ETag, or if that is no digest of them, against
// a separate read.
func (run *importer) copyVersion(ctx context.Context, listed version, origin http.Header) (isReadTwice bool, err error) {
	if listed.isDeleteMarker {
		_, err := run.target.sendRequest(ctx, request{method: http.MethodDelete, key: listed.key, header: origin})
		return false, err
	}
	if err := run.checkVersionACL(ctx, listed); err != nil {
		return false, err
	}
	fetched, err := run.source.fetchAttributes(ctx, listed)
	if err != nil {
		return false, err
	}
	header := fetched.newWriteHeader()
	digestText, _, isMultipart := strings.Cut(listed.etag, "-")
	digest, err := hex.DecodeString(digestText)
	if err != nil || len(digest) != md5.Size || run.options.HasOpaqueETags || fetched.encryption == kmsAlgorithm {
		digest = nil
	}
	if listed.needsParts() {
		job := multipartCopy{listed: listed, digest: digest, attributes: header, completion: origin}
		if job.partSizes, err = run.fetchPartSizes(ctx, listed); err != nil {
			return false, err
		}
		hasSameParts := job.partSizes != nil
		if !hasSameParts {
			job.partSizes, job.digest = divideSize(listed.size), nil
		}
		if canKeepChecksum(listed, fetched.checksum, hasSameParts) {
			job.addChecksum(fetched.checksum)
		}
		return job.digest == nil, run.copyParts(ctx, job)
	}
	if isReadTwice = digest == nil || isMultipart; isReadTwice {
		if digest, err = run.source.hashBytes(ctx, listed, byteRange{size: listed.size}, md5.New()); err != nil {
			return false, err
		}
	}
	maps.Copy(header, origin)
	header.Set("Content-Md5", base64.StdEncoding.EncodeToString(digest))
	if sum := fetched.checksum; canKeepChecksum(listed, sum, false) {
		header.Set(payload.GetChecksumHeader(sum.Algorithm), sum.Value)
	}
	err = run.source.readBytes(ctx, listed, byteRange{size: listed.size}, func(body io.Reader) error {
		put := request{method: http.MethodPut, key: listed.key, header: header, body: body, size: listed.size}
		_, err := run.target.sendRequest(ctx, put)
		return err
	})
	if getErrorCode(err) == "BadDigest" && !isReadTwice {
		err = fmt.Errorf("%w (%w)", newDigestError(listed), err)
	} else if getErrorCode(err) == "BadDigest" {
		err = fmt.Errorf("the source's bytes do not match their checksum or an earlier read: %w", err)
	}
	return isReadTwice, err
}

func newDigestError(listed version) error {
	return errDifferent.Errorf(
		"the source's bytes do not match their ETag %s: if its ETags are no MD5 digests, pass --opaque-etags",
		listed.etag,
	)
}

// fetchPartSizes returns nil unless the source tells the parts, and the target can store the same ones.
func (run *importer) fetchPartSizes(ctx context.Context, listed version) (partSizes []int64, err error) {
	_, partCountText, _ := strings.Cut(listed.etag, "-")
	partCount, _ := strconv.Atoi(partCountText)
	var totalSize int64
	isCountConfirmed := false
	for number := 1; number <= min(partCount, maxPartCount); number++ {
		head := run.source.newRead(http.MethodHead, listed)
		head.query.Set("partNumber", strconv.Itoa(number))
		var header http.Header
		err := retryTransientErrors(ctx, func() (err error) {
			header, err = run.source.sendRequest(ctx, head)
			return err
		})
		// A store answers 416 if the parts' numbers have gaps.
		if status := getStatus(err); err != nil && !isUnsupported(err) && status != http.StatusBadRequest &&
			status != http.StatusRequestedRangeNotSatisfiable {
			return nil, fmt.Errorf("read the size of part %d: %w", number, err)
		}
		// MinIO answers 416 for an empty last part.
		if isCountConfirmed && number == partCount && totalSize == listed.size &&
			getStatus(err) == http.StatusRequestedRangeNotSatisfiable {
			return append(partSizes, 0), nil
		}
		isCountConfirmed = header.Get("X-Amz-Mp-Parts-Count") == partCountText
		size, parseErr := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
		totalSize += size
		isSizeValid := err == nil && parseErr == nil && size <= maxPartSize && (size >= minPartSize || number == partCount)
		if !isSizeValid || totalSize > listed.size {
			return nil, nil
		}
		partSizes = append(partSizes, size)
	}
	if totalSize != listed.size {
		return nil, nil
	}
	return partSizes, nil
}

func divideSize(size int64) (partSizes []int64) {
	if size == 0 {
		return []int64{0}
	}
	for partSize := max(defaultPartSize, size/maxPartCount+1); size > 0; size -= partSize {
		partSizes = append(partSizes, min(size, partSize))
	}
	return partSizes
}

// multipartCopy is the copy of one version in parts.
type multipartCopy struct {
	listed    version
	partSizes []int64
	// digest is the MD5 of the parts' MD5 digests, or nil if that is unknown.
	digest []byte
	// attributes are the headers of CreateMultipartUpload, and completion those of CompleteMultipartUpload.
	attributes, completion http.Header
}

// needsParts reports whether the copy of listed is a multipart upload.
func (listed version) needsParts() bool {
	return strings.Contains(listed.etag, "-") || listed.size > maxPartSize
}

// canKeepChecksum reports whether the target can compute sum for a copy of listed. It combines only CRCs across parts.
func canKeepChecksum(listed version, sum metadata.Checksum, hasSameParts bool) bool {
	if sum.GetType() == metadata.CompositeChecksum {
		return hasSameParts
	}
	return sum.Algorithm != "" && (!listed.needsParts() || checksum.IsCRC(sum.Algorithm))
}

// addChecksum makes the target compute and check sum.
func (job multipartCopy) addChecksum(sum metadata.Checksum) {
	job.attributes.Set(exchange.ChecksumAlgorithmHeader, sum.Algorithm)
	job.attributes.Set(exchange.ChecksumTypeHeader, string(sum.GetType()))
	job.completion.Set(payload.GetChecksumHeader(sum.Algorithm), sum.Value)
}

func (run *importer) copyParts(ctx context.Context, job multipartCopy) (err error) {
	key := job.listed.key
	var upload struct {
		ID string `xml:"UploadId"`
	}
	creation := request{method: http.MethodPost, key: key, query: url.Values{"uploads": {""}}, header: job.attributes}
	if err := run.target.fetchDocument(ctx, creation, "InitiateMultipartUploadResult", &upload); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			// The cluster also aborts an upload that stays idle.
			_ = run.target.core.AbortMultipartUpload(ctx, run.target.name, key, upload.ID)
		}
	}()
	parts, digests := make([]minio.CompletePart, len(job.partSizes)), make([][]byte, len(job.partSizes))
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(partConcurrency)
	var end int64
	for index, size := range job.partSizes {
		offset := end
		end += size
		parts[index].PartNumber = index + 1
		put := request{method: http.MethodPut, key: key, size: size}
		put.query = url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(index + 1)}}
		copies.Go(func() error {
			return retryTransientErrors(copyCtx, func() (err error) {
				digests[index], err = run.copyPart(copyCtx, job, byteRange{offset, size}, put)
				parts[index].ETag = hex.EncodeToString(digests[index])
				return err
			})
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	if digest := md5.Sum(bytes.Join(digests, nil)); job.digest != nil && !bytes.Equal(digest[:], job.digest) {
		return newDigestError(job.listed)
	}
	return run.completeUpload(ctx, job, upload.ID, parts)
}

// copyPart returns the MD5 digest of the bytes that it has read and the target has stored.
func (run *importer) copyPart(
	ctx context.Context, job multipartCopy, part byteRange, put request,
) (digest []byte, err error) {
	err = run.source.readBytes(ctx, job.listed, part, func(body io.Reader) error {
		hash := md5.New()
		put.body = io.TeeReader(body, hash)
		header, err := run.target.sendRequest(ctx, put)
		if err != nil {
			return err
		}
		digest = hash.Sum(nil)
		if etag := trimETag(header.Get("ETag")); etag != hex.EncodeToString(digest) {
			return fmt.Errorf("the target gave the part at offset %d the ETag %s, expected %x", part.offset, etag, digest)
		}
		return nil
	})
	if err != nil || job.digest != nil {
		return digest, err
	}
	secondDigest, err := run.source.hashBytes(ctx, job.listed, part, md5.New())
	if err == nil && !bytes.Equal(digest, secondDigest) {
		err = fmt.Errorf("two reads of the source's part at offset %d differ", part.offset)
	}
	return digest, err
}

func (run *importer) completeUpload(
	ctx context.Context, job multipartCopy, uploadID string, parts []minio.CompletePart,
) error {
	document, err := xml.Marshal(struct {
		XMLName xml.Name             `xml:"CompleteMultipartUpload"`
		Parts   []minio.CompletePart `xml:"Part"`
	}{Parts: parts})
	if err != nil {
		return err
	}
	return run.target.fetchDocument(ctx, request{
		method: http.MethodPost, key: job.listed.key, query: url.Values{"uploadId": {uploadID}}, header: job.completion,
		body: bytes.NewReader(document), size: int64(len(document)),
	}, "CompleteMultipartUploadResult", &struct{}{})
}
