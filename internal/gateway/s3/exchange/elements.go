package exchange

import (
	"strings"

	"restripe/internal/gateway/s3/xmldoc"
)

// Owner is reported for every bucket, object and upload.
type Owner struct{ ID, DisplayName string }

func QuoteETag(etag string) string { return `"` + etag + `"` }

func FormatETagElement(etag string) xmldoc.Text { return xmldoc.Text(QuoteETag(etag)) }

func UnquoteETag(etag string) string { return strings.Trim(etag, "\" \t\r\n") }

// DefaultRegion is the region that S3 reports as an empty location constraint.
const DefaultRegion = "us-east-1"
