package s3

import (
	"crypto/rand"
	"encoding/xml"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
	"restripe/internal/metadata/lifecycle"
)

// lifecycleRules accepts the header that SDKs may send, which concerns only transitions.
var lifecycleRules = mergeRules(payloadRules, headerRules{"x-amz-transition-default-minimum-object-size": nil})

type lifecycleDocument struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   lifecycle.Rules `xml:"Rule"`
}

// parseLifecycle gives an ID to each rule that has none. It refuses unknown elements, such as transitions: a
// rule without one of its conditions would delete more than its author intended.
func parseLifecycle(document []byte) (lifecycle.Rules, error) {
	var request lifecycleDocument
	if err := decodeStrictly(document, &request); err != nil {
		return nil, err
	}
	for index := range request.Rules {
		if request.Rules[index].ID == "" {
			request.Rules[index].ID = rand.Text()
		}
	}
	return request.Rules, request.Rules.Validate()
}

func (call *call) putLifecycle() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(document)
	if err != nil {
		return err
	}
	return call.changeConfiguration(metadata.LifecycleField, metadata.Configuration{Lifecycle: rules})
}

func (call *call) getLifecycle() error {
	if err := call.acquireDecodedMemory(2 * maxConfigurationSize); err != nil {
		return err
	}
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	if len(configuration.Lifecycle) == 0 {
		return apierror.NoSuchLifecycleConfiguration.Errorf("bucket %q has no lifecycle configuration", call.bucket)
	}
	return call.writeResult("LifecycleConfiguration", lifecycleDocument{Rules: configuration.Lifecycle})
}

func (call *call) deleteLifecycle() error {
	return call.writeNoContent(call.changeConfiguration(metadata.LifecycleField, metadata.Configuration{}))
}
