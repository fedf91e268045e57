package object

import (
	"context"
	"errors"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/readpath"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
)

// needsRewrite takes the result of the request's commit.
func (request PutRequest) needsRewrite(err error) bool {
	return request.CreateDataKey != nil && errors.Is(err, metadata.ErrEncryptionChanged)
}

// rewriteObject stores request again with the bucket's current default encryption. The client's body has been consumed,
// so each attempt reads the content of refused, whose extents are all registered and which no version references.
func (writer *bodyWriter) rewriteObject(
	ctx context.Context, request PutRequest, refused metadata.Object,
) (object metadata.Object, err error) {
	if writer.mayHaveTicket && isLevel5Active(writer.store.cluster) {
		stopRenewing := tabletcall.StartRenewing(ctx, writer.renewTicket)
		defer stopRenewing()
	}
	source := readpath.ContentRange{
		Home: writer.leaseTablet, Address: writer.lease.ObjectAddress, Object: refused, Length: refused.Size,
		DataKey: request.Body.DataKey,
	}
	createDataKey := request.CreateDataKey
	request.CreateDataKey = nil
	writeCopy := func(body Body) (err error) {
		body.GetChecksum = func() metadata.Checksum { return refused.Checksum }
		if body.DataKey, request.Condition.IfDefaultEncryption, err = createDataKey(); err != nil {
			return err
		}
		request.Body = body
		object, err = writer.store.PutObject(ctx, request)
		return err
	}
	err = RetryOutdatedWrite(func() error {
		stream, err := writer.store.downloads.OpenStream(ctx, source, false)
		if err != nil {
			return tabletcall.ClassifyError(err)
		}
		defer stream.Close()
		return (&Download{Object: refused, Length: refused.Size, Body: stream}).StreamBody(writeCopy)
	})
	if kind := errkind.GetKind(err); kind == errkind.Conflict || kind == errkind.Corrupt || kind == errkind.NotFound {
		// The content was freed after its lease or ticket had expired. The client still has the body.
		err = errkind.Unavailable.Errorf("encrypt the body of key %q with the changed default: %w", request.Key, err)
	}
	return object, err
}
