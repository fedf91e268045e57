package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"net/http"

	"restripe/internal/cluster/access"
	"restripe/internal/metadata"
)

// Veeam's Smart Object Storage API reads two files from a bucket. They are generated unless the bucket has an object
// with that key, and no listing shows them.
const (
	sosapiPrefix      = ".system-d26a9498-cb7c-4a87-a44a-8ae204f5ba6c/"
	sosapiSystemKey   = sosapiPrefix + "system.xml"
	sosapiCapacityKey = sosapiPrefix + "capacity.xml"
	// recommendedBlockKiB makes Veeam write objects that need no packing.
	recommendedBlockKiB = 4096
)

// CapacityFunc returns the logical bytes that a bucket of customer uses, and those that it may still add.
type CapacityFunc func(
	ctx context.Context, customer access.Customer, bucket string,
) (usedBytes, availableBytes int64, err error)

type sosapiSystem struct {
	XMLName xml.Name `xml:"SystemInfo"`
	// The protocol puts these two values in quotation marks.
	ProtocolVersion, ModelName rawText
	ProtocolCapabilities       struct{ CapacityInfo, UploadSessions, IAMSTS bool }
	SystemRecommendations      struct{ KbBlockSize int }
}

type rawText struct {
	Text string `xml:",innerxml"`
}

type sosapiCapacity struct {
	XMLName                   xml.Name `xml:"CapacityInfo"`
	Capacity, Available, Used int64
}

// serveIfGenerated takes the failure of a read. It answers the read instead if that has missed a generated file.
func (call *call) serveIfGenerated(readErr error) error {
	if call.key != sosapiSystemKey && call.key != sosapiCapacityKey || !errors.Is(readErr, metadata.ErrNoSuchKey) {
		return readErr
	}
	document, err := call.buildSOSAPIDocument()
	if err != nil {
		return err
	}
	encoded, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	content := append([]byte(xml.Header), encoded...)
	digest := md5.Sum(content)
	call.response.Header().Set("Content-Type", "application/xml")
	call.response.Header().Set("ETag", quoteETag(hex.EncodeToString(digest[:])))
	http.ServeContent(call.response, call.request, "", call.now, bytes.NewReader(content))
	return nil
}

func (call *call) buildSOSAPIDocument() (any, error) {
	if call.key == sosapiSystemKey {
		system := sosapiSystem{ProtocolVersion: rawText{`"1.0"`}, ModelName: rawText{`"restripe"`}}
		system.ProtocolCapabilities.CapacityInfo = true
		system.SystemRecommendations.KbBlockSize = recommendedBlockKiB
		return system, nil
	}
	customer := call.caller.Limits
	customer.Name = call.caller.Customer
	usedBytes, availableBytes, err := call.getCapacity(call.ctx, customer, call.bucket)
	return sosapiCapacity{Capacity: usedBytes + availableBytes, Available: availableBytes, Used: usedBytes}, err
}
