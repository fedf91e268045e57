package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An earlier release made each certificate valid from a year before its issue until 30 years after it.
func TestCredentialsOfAnyAgeVerify(t *testing.T) {
	newEarlierTemplate := func(name string, issuedAt time.Time) *x509.Certificate {
		template := newTemplate(name)
		template.NotBefore, template.NotAfter = issuedAt.AddDate(-1, 0, 0), issuedAt.AddDate(30, 0, 0)
		return template
	}
	for _, yearOffset := range []int{-40, 0, 40} {
		issuedAt := time.Now().AddDate(yearOffset, 0, 0)
		template := newEarlierTemplate("authority", issuedAt)
		template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
		certificate, key, err := createCertificate(template, nil)
		require.NoError(t, err)
		config := newIdentity(tls.Certificate{}, []*x509.Certificate{certificate}).newTLSConfig()
		for _, template := range []*x509.Certificate{newEarlierTemplate("earlier", issuedAt), newEarlierTemplate("later", issuedAt.AddDate(5, 0, 0)), newTemplate("new")} {
			leaf, _, err := createCertificate(template, &Authority{certificate, key})
			require.NoError(t, err)
			_, err = leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, CurrentTime: config.Time()})
			require.NoError(t, err, "%s, year offset %d", leaf.Subject, yearOffset)
		}
	}
}
