package rpc

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// Holder is the subject of a certificate. Revoking a holder refuses every certificate that has been issued to it, also
// one that the cluster has never seen. The name can then be used again, in the next generation.
type Holder struct {
	Name string
	// Generation counts the revocations of Name that preceded the certificate.
	Generation int
}

func parseHolder(certificate *x509.Certificate) Holder {
	// The attribute is absent in generation 0.
	generation, _ := strconv.Atoi(certificate.Subject.SerialNumber)
	return Holder{certificate.Subject.CommonName, generation}
}

// GetSerial returns the entry that stands for the holder among revoked serial numbers.
func (holder Holder) GetSerial() SerialNumber {
	return SerialNumber(fmt.Sprintf("%s#%d", url.PathEscape(holder.Name), holder.Generation))
}

// IsHolder reports whether serial is a result of Holder.GetSerial.
func (serial SerialNumber) IsHolder() bool { return strings.Contains(string(serial), "#") }
