package objectapi

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"net/http"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/exchange"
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
func (handler Handler) serveIfGenerated(request *exchange.Request, response *exchange.Response, readErr error) error {
	if request.Key != sosapiSystemKey && request.Key != sosapiCapacityKey || !errors.Is(readErr, metadata.ErrNoSuchKey) {
		return readErr
	}
	document, err := handler.buildSOSAPIDocument(request)
	if err != nil {
		return err
	}
	encoded, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	content := append([]byte(xml.Header), encoded...)
	digest := md5.Sum(content)
	response.Header().Set("Content-Type", "application/xml")
	response.Header().Set("ETag", exchange.QuoteETag(hex.EncodeToString(digest[:])))
	http.ServeContent(response, request.HTTP, "", request.Caller.GetTime(), bytes.NewReader(content))
	return nil
}

func (handler Handler) buildSOSAPIDocument(request *exchange.Request) (any, error) {
	if request.Key == sosapiSystemKey {
		system := sosapiSystem{ProtocolVersion: rawText{`"1.0"`}, ModelName: rawText{`"restripe"`}}
		system.ProtocolCapabilities.CapacityInfo = true
		system.SystemRecommendations.KbBlockSize = recommendedBlockKiB
		return system, nil
	}
	customer := request.Caller.GetKey().Limits
	customer.Name = request.Caller.GetKey().Customer
	usedBytes, availableBytes, err := handler.getCapacity(request.Context, customer, request.Bucket)
	return sosapiCapacity{Capacity: usedBytes + availableBytes, Available: availableBytes, Used: usedBytes}, err
}
