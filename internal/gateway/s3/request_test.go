package s3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	hashedMode          = "hex SHA-256"
	unsignedMode        = "UNSIGNED-PAYLOAD"
	signedChunksMode    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedTrailerMode   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedTrailerMode = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"

	// omittedHeader as a value removes a header that rawRequest would add.
	omittedHeader = "\x00"
)

var (
	payloadModes  = []string{hashedMode, unsignedMode, signedChunksMode, signedTrailerMode, unsignedTrailerMode}
	checksumTypes = []minio.ChecksumType{minio.ChecksumCRC32, minio.ChecksumCRC32C, minio.ChecksumCRC64NVME, minio.ChecksumSHA1, minio.ChecksumSHA256}
)

// headers maps lower-case names to values.
type headers = map[string]string

// rawRequest builds and signs the bytes of a request, without the code under test.
type rawRequest struct {
	method, target, body string
	headers              headers
	// mode defaults to hashedMode.
	mode string
	// checksumName and checksumValue go in the trailer if the mode has one, and otherwise in a header.
	checksumName, checksumValue string
	// chunkSize defaults to 8.
	chunkSize int
	signedAt  time.Time
	// editBody modifies the encoded body after it has been signed. Content-Length describes the result.
	editBody func(string) string
	// useHTTPChunking replaces Content-Length with Transfer-Encoding.
	useHTTPChunking bool
}

func (request rawRequest) addChecksum(checksumType minio.ChecksumType) rawRequest {
	request.checksumName, request.checksumValue = checksumType.Key(), checksumType.EncodeToString([]byte(request.body))
	return request
}

func hashText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

type requestSigner struct {
	key                        []byte
	timestamp, scope, previous string
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func newRequestSigner(now time.Time) *requestSigner {
	timestamp := now.UTC().Format("20060102T150405Z")
	signer := &requestSigner{key: []byte("AWS4" + testSecretKey), timestamp: timestamp, scope: timestamp[:8] + "/any-region/s3/aws4_request"}
	for component := range strings.SplitSeq(signer.scope, "/") {
		signer.key = computeHMAC(signer.key, component)
	}
	return signer
}

func (signer *requestSigner) signLines(algorithmSuffix string, lines ...string) string {
	lines = append([]string{"AWS4-HMAC-SHA256" + algorithmSuffix, signer.timestamp, signer.scope}, lines...)
	signer.previous = fmt.Sprintf("%x", computeHMAC(signer.key, strings.Join(lines, "\n")))
	return signer.previous
}

func (request rawRequest) buildSignedHeaders(timestamp string) headers {
	signed := headers{"host": "localhost", "x-amz-date": timestamp, "x-amz-content-sha256": request.mode}
	if request.mode == "" || request.mode == hashedMode {
		signed["x-amz-content-sha256"] = hashText(request.body)
	}
	if strings.HasPrefix(request.mode, "STREAMING") {
		signed["x-amz-decoded-content-length"] = strconv.Itoa(len(request.body))
	}
	if request.checksumName != "" && strings.HasSuffix(request.mode, "TRAILER") {
		signed["x-amz-trailer"] = request.checksumName
	} else if request.checksumName != "" {
		signed[request.checksumName] = request.checksumValue
	}
	if request.useHTTPChunking {
		signed["transfer-encoding"] = "chunked"
	}
	maps.Copy(signed, request.headers)
	maps.DeleteFunc(signed, func(_, value string) bool { return value == omittedHeader })
	return signed
}

// encodeRequest returns the request line with the headers, and the body.
func (request rawRequest) encodeRequest() (head, body string) {
	signer := newRequestSigner(cmp.Or(request.signedAt, time.Now()))
	signed := request.buildSignedHeaders(signer.timestamp)
	names := slices.Sorted(maps.Keys(signed))
	var headerLines string
	for _, name := range names {
		headerLines += name + ":" + signed[name] + "\n"
	}
	path, rawQuery, _ := strings.Cut(request.target, "?")
	query, _ := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	signer.signLines("", hashText(strings.Join([]string{
		request.method, path, s3utils.QueryEncode(query), headerLines, strings.Join(names, ";"), signed["x-amz-content-sha256"],
	}, "\n")))
	head = fmt.Sprintf("%s %s HTTP/1.1\n%sauthorization:AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s\n",
		request.method, request.target, headerLines, testAccessKey, signer.scope, strings.Join(names, ";"), signer.previous)
	if body = request.encodeBody(signer); request.editBody != nil {
		body = request.editBody(body)
	}
	if request.useHTTPChunking {
		body = fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	} else if request.headers["content-length"] == "" {
		head += fmt.Sprintf("content-length:%d\n", len(body))
	}
	return strings.ReplaceAll(head+"\n", "\n", "\r\n"), body
}

func (request rawRequest) encodeBody(signer *requestSigner) string {
	if !strings.HasPrefix(request.mode, "STREAMING") {
		return request.body
	}
	var body strings.Builder
	for _, chunk := range append(slices.Collect(slices.Chunk([]byte(request.body), cmp.Or(request.chunkSize, 8))), nil) {
		fmt.Fprintf(&body, "%x", len(chunk))
		if request.mode != unsignedTrailerMode {
			body.WriteString(";chunk-signature=" + signer.signLines("-PAYLOAD", signer.previous, hashText(""), hashText(string(chunk))))
		}
		if body.WriteString("\r\n"); chunk != nil {
			fmt.Fprintf(&body, "%s\r\n", chunk)
		}
	}
	var trailer string
	if request.checksumName != "" && request.mode != signedChunksMode {
		trailer = request.checksumName + ":" + request.checksumValue + "\n"
	}
	if request.mode == signedTrailerMode {
		trailer += "x-amz-trailer-signature:" + signer.signLines("-TRAILER", signer.previous, hashText(trailer)) + "\n"
	}
	return body.String() + strings.ReplaceAll(trailer+"\n", "\n", "\r\n")
}
