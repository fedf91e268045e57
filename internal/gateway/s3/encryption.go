package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/metadata"
)

var encryptionRules, sourceEncryptionRules = newNameRules(sse.ObjectHeaders), newNameRules(sse.SourceHeaders)

func newNameRules(names []string) headerRules {
	rules := headerRules{}
	for _, name := range names {
		rules[name] = nil
	}
	return rules
}

// isSecureRequest reports whether the client uses TLS, to the gateway or to a trusted proxy.
func isSecureRequest(request *http.Request, trustedProxies []netip.Prefix) bool {
	if request.TLS != nil || len(trustedProxies) == 0 {
		return request.TLS != nil
	}
	peer, _ := parseHopAddress(request.RemoteAddr)
	return strings.EqualFold(strings.Join(request.Header.Values("X-Forwarded-Proto"), ","), "https") &&
		slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(peer) })
}

// callEncryption holds the encryption headers of a call.
type callEncryption struct {
	vault    sse.Vault
	isSecure bool
	// target and source are set once the route has admitted the headers. source is that of a copy.
	target, source sse.Request
}

func (encryption *callEncryption) parseHeaders(route *route, header http.Header) (err error) {
	encryption.target, encryption.source, err = sse.ParseRequest(header, encryption.vault, encryption.isSecure)
	if err == nil && route.isRead() {
		err = encryption.target.RejectAlgorithm()
	}
	return err
}

// selectEncryption returns the policy of a new object, and the bucket's default if the policy depends on that.
func (call *call) selectEncryption() (policy datakey.Policy, bucketDefault *datakey.Policy, err error) {
	request := call.encryption.target
	if request.IsExplicit() {
		return request.ResolvePolicy(datakey.Policy{}), nil, nil
	}
	configured, err := call.backend.GetDefaultEncryption(call.ctx, call.bucket)
	return request.ResolvePolicy(configured), &configured, err
}

// createDataKey is selectEncryption with a new key, which is nil for an unencrypted object.
func (call *call) createDataKey() (key *datakey.Key, bucketDefault *datakey.Policy, err error) {
	policy, bucketDefault, err := call.selectEncryption()
	if err == nil {
		key, err = call.encryption.target.CreateKey(call.ctx, policy)
	}
	return key, bucketDefault, err
}

// addKeyChecks makes read verify and use the keys that request allows.
func (call *call) addKeyChecks(read *object.GetRequest, request sse.Request) {
	check := read.Check
	read.Check = func(version metadata.Object) error {
		if err := request.CheckCustomerKey(version.Encryption); err != nil {
			return err
		}
		return check(version)
	}
	read.OpenKey = func(envelope *datakey.Envelope) (*datakey.Key, error) { return request.OpenKey(call.ctx, envelope) }
}

func (call *call) setEncryptionHeaders(envelope *datakey.Envelope) {
	call.encryption.target.SetResponseHeaders(call.response.Header(), envelope)
}

type encryptionRule struct {
	Default *struct {
		SSEAlgorithm   string
		KMSMasterKeyID string `xml:",omitempty"`
	} `xml:"ApplyServerSideEncryptionByDefault"`
	// BucketKeyEnabled saves calls to a key service, of which there are none.
	BucketKeyEnabled bool
	// BlockedEncryptionTypes could refuse SSE-C.
	BlockedEncryptionTypes []string `xml:"BlockedEncryptionTypes>EncryptionType"`
}

type encryptionDocument struct {
	XMLName xml.Name         `xml:"ServerSideEncryptionConfiguration"`
	Rules   []encryptionRule `xml:"Rule"`
}

type encryptionResult struct {
	Algorithm        string `xml:"Rule>ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
	KeyID            string `xml:"Rule>ApplyServerSideEncryptionByDefault>KMSMasterKeyID,omitempty"`
	BucketKeyEnabled bool   `xml:"Rule>BucketKeyEnabled"`
}

func parseEncryptionDocument(document []byte) (datakey.Policy, error) {
	var request encryptionDocument
	if err := decodeDocument(document, &request); err != nil {
		return datakey.Policy{}, err
	}
	if len(request.Rules) != 1 || request.Rules[0].Default == nil || request.Rules[0].Default.SSEAlgorithm == "" {
		return datakey.Policy{}, apierror.MalformedXML.Errorf("the configuration needs one Rule with an SSEAlgorithm")
	}
	rule := request.Rules[0]
	if slices.ContainsFunc(rule.BlockedEncryptionTypes, func(name string) bool { return name != "NONE" }) {
		return datakey.Policy{}, apierror.NotImplemented.Errorf("BlockedEncryptionTypes is not implemented")
	}
	return sse.ParsePolicy(rule.Default.SSEAlgorithm, rule.Default.KMSMasterKeyID)
}

func (call *call) putBucketEncryption() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	policy, err := parseEncryptionDocument(document)
	if err != nil {
		return err
	}
	// A default without a usable key would make every write fail.
	if _, err := call.encryption.target.CreateKey(call.ctx, policy); err != nil {
		return err
	}
	return call.changeConfiguration(metadata.EncryptionField, metadata.Configuration{Encryption: policy})
}

// getBucketEncryption reports the cluster's default for a bucket without one.
func (call *call) getBucketEncryption() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	policy := configuration.Encryption
	if policy.Mode == datakey.Unencrypted {
		policy = call.encryption.target.ResolvePolicy(policy)
	}
	if policy.Mode == datakey.Unencrypted {
		return apierror.NoSuchEncryptionConfiguration.Errorf("bucket %q has no encryption configuration", call.bucket)
	}
	result := encryptionResult{Algorithm: sse.GetAlgorithmName(policy.Mode), KeyID: policy.KeyName}
	return call.writeResult("ServerSideEncryptionConfiguration", result)
}

func (call *call) deleteBucketEncryption() error {
	return call.writeNoContent(call.changeConfiguration(metadata.EncryptionField, metadata.Configuration{}))
}

// checkCompletionKey verifies a customer-provided key if the request has one. The completion itself needs none.
func (call *call) checkCompletionKey(address object.UploadAddress) error {
	if !call.encryption.target.IsExplicit() {
		return nil
	}
	upload, err := call.backend.GetUpload(call.ctx, address)
	if errors.Is(err, metadata.ErrNoSuchUpload) {
		// The request may repeat a completion.
		return nil
	} else if err == nil {
		_, err = call.encryption.target.OpenUploadKey(call.ctx, upload.Encryption)
	}
	return err
}
