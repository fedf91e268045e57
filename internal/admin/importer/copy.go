package importer

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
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

	"restripe/internal/gateway/s3/exchange"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	minPartSize, maxPartSize, maxPartCount = 5 << 20, 5 << 30, 10_000
	// defaultPartSize divides a version whose own parts are unknown.
	defaultPartSize = 64 << 20
	partConcurrency = 4
	abortTimeout    = 10 * time.Second
)

func newOriginHeader(next version, target history) http.Header {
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
	return header
}

// copyVersion reports whether the source's ETag has proved the bytes, which it then does before the commit.
func (run *importer) copyVersion(ctx context.Context, listed version, origin http.Header) (isVerified bool, err error) {
	if listed.isDeleteMarker {
		_, err := run.target.sendRequest(ctx, request{method: http.MethodDelete, key: listed.key, header: origin}, nil)
		return true, err
	}
	fetched, err := run.source.fetchAttributes(ctx, run.configuration, listed)
	if err != nil {
		return false, err
	}
	if fetched.encryption != "" {
		fetched.header.Set(encryptionHeader, "AES256")
	}
	digestText, partCountText, isMultipart := strings.Cut(listed.etag, "-")
	digest, err := hex.DecodeString(digestText)
	if err != nil || len(digest) != md5.Size || run.options.HasOpaqueETags ||
		strings.HasPrefix(fetched.encryption, "aws:kms") {
		digest = nil
	}
	if isMultipart && listed.size > 0 || listed.size > maxPartSize {
		partSizes := run.fetchPartSizes(ctx, listed, partCountText)
		if partSizes == nil {
			partSizes, digest = divideSize(listed.size), nil
		}
		return run.copyParts(ctx, multipartCopy{listed, partSizes, digest, fetched.header, origin})
	}
	maps.Copy(fetched.header, origin)
	isVerified = digest != nil && !isMultipart
	if isVerified {
		fetched.header.Set("Content-Md5", base64.StdEncoding.EncodeToString(digest))
	}
	err = run.source.streamRequest(
		ctx,
		run.configuration.newRead(http.MethodGet, listed),
		func(_ http.Header, body io.Reader) error {
			put := request{
				method: http.MethodPut,
				key:    listed.key,
				header: fetched.header,
				body:   body,
				size:   listed.size,
			}
			_, err := run.target.sendRequest(ctx, put, nil)
			return err
		},
	)
	if getErrorCode(err) == "BadDigest" {
		err = newDigestError(listed)
	}
	return isVerified, err
}

func newDigestError(listed version) error {
	return errDifferent.Errorf(
		"the source's bytes do not match their ETag %s: if its ETags are no MD5 digests, pass --opaque-etags",
		listed.etag,
	)
}

// fetchPartSizes returns nil unless the source tells the parts, and the target can store the same ones.
func (run *importer) fetchPartSizes(ctx context.Context, listed version, partCountText string) (partSizes []int64) {
	partCount, _ := strconv.Atoi(partCountText)
	var totalSize int64
	for number := 1; number <= min(partCount, maxPartCount); number++ {
		head := run.configuration.newRead(http.MethodHead, listed)
		head.query.Set("partNumber", strconv.Itoa(number))
		header, headErr := run.source.sendRequest(ctx, head, nil)
		size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
		totalSize += size
		isSizeValid := size > 0 && size <= maxPartSize && (size >= minPartSize || number == partCount)
		if headErr != nil || err != nil || !isSizeValid || totalSize > listed.size {
			return nil
		}
		partSizes = append(partSizes, size)
	}
	if totalSize != listed.size {
		return nil
	}
	return partSizes
}

func divideSize(size int64) (partSizes []int64) {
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
	digest             []byte
	attributes, origin http.Header
}

func (run *importer) copyParts(ctx context.Context, job multipartCopy) (isVerified bool, err error) {
	key := job.listed.key
	var upload struct {
		ID string `xml:"UploadId"`
	}
	creation := request{method: http.MethodPost, key: key, query: url.Values{"uploads": {""}}, header: job.attributes}
	if _, err := run.target.sendRequest(ctx, creation, &upload); err != nil {
		return false, err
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
				parts[index].ETag, digests[index], err = run.copyPart(copyCtx, job.listed, offset, put)
				return err
			})
		})
	}
	if err := copies.Wait(); err != nil {
		return false, err
	}
	if digest := md5.Sum(bytes.Join(digests, nil)); job.digest != nil && !bytes.Equal(digest[:], job.digest) {
		return false, newDigestError(job.listed)
	}
	isVerified = job.digest != nil
	for index, part := range parts {
		isVerified = isVerified && part.ETag == hex.EncodeToString(digests[index])
	}
	return isVerified, run.completeUpload(ctx, job, upload.ID, parts)
}

// copyPart returns the target's ETag of the part, and the MD5 digest of what it has read.
func (run *importer) copyPart(
	ctx context.Context, listed version, offset int64, put request,
) (etag string, digest []byte, err error) {
	read := run.configuration.newRead(http.MethodGet, listed)
	read.header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+put.size-1))
	err = run.source.streamRequest(ctx, read, func(received http.Header, body io.Reader) error {
		if received.Get("Content-Length") != strconv.FormatInt(put.size, 10) {
			return errDifferent.Errorf("the source has not answered a range of %d bytes with that many", put.size)
		}
		hash := md5.New()
		put.body = io.TeeReader(body, hash)
		header, err := run.target.sendRequest(ctx, put, nil)
		if err == nil {
			etag, digest = trimETag(header.Get("ETag")), hash.Sum(nil)
		}
		return err
	})
	return etag, digest, err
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
	_, err = run.target.sendRequest(ctx, request{
		method: http.MethodPost, key: job.listed.key, query: url.Values{"uploadId": {uploadID}}, header: job.origin,
		body: bytes.NewReader(document), size: int64(len(document)),
	}, nil)
	return err
}

// compareVersion reads a version from both buckets. Its listings are equal.
func (run *importer) compareVersion(ctx context.Context, listed version) error {
	if listed.isDeleteMarker {
		return nil
	}
	// The target may be versioned although the source is not.
	configurations := [2]bucketConfiguration{
		run.configuration,
		{versioning: minio.Enabled, hasLock: run.configuration.hasLock},
	}
	var fetched [2]attributes
	var digests [2][]byte
	reads, ctx := errgroup.WithContext(ctx)
	for index, side := range [2]*bucket{run.source, run.target} {
		reads.Go(func() (err error) {
			if fetched[index], err = side.fetchAttributes(ctx, configurations[index], listed); err != nil {
				return err
			}
			return side.streamRequest(
				ctx,
				configurations[index].newRead(http.MethodGet, listed),
				func(_ http.Header, body io.Reader) error {
					hash := sha256.New()
					_, err := io.Copy(hash, body)
					digests[index] = hash.Sum(nil)
					return err
				},
			)
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if !bytes.Equal(digests[0], digests[1]) {
		return errDifferent.Errorf("the bytes differ")
	}
	if name := fetched[0].findDifference(fetched[1]); name != "" {
		return errDifferent.Errorf("%s is %q in the source, and %q in the target",
			name, fetched[0].header.Get(name), fetched[1].header.Get(name))
	}
	return nil
}
