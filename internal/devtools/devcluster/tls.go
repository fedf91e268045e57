package devcluster

import (
	"os"
	"path/filepath"

	"restripe/internal/base/certificate"
	"restripe/internal/config"
)

func getAuthorityPath(directory string) string {
	return filepath.Join(directory, tlsSubdirectory, "ca.pem")
}

// getGatewayCertificatePath returns the file that holds the certificate and the key of all gateways.
func getGatewayCertificatePath(directory string) string {
	return filepath.Join(directory, tlsSubdirectory, "gateway.pem")
}

// writeCertificates generates both files unless the one that is written last exists.
func writeCertificates(directory, s3Domain string) error {
	if _, err := os.Stat(getAuthorityPath(directory)); err == nil {
		return nil
	}
	var domains []string
	if s3Domain != "" {
		domains = append(domains, s3Domain)
	}
	authorityPEM, serverPEM, err := certificate.GenerateForLoopback(domains...)
	if err != nil {
		return err
	}
	if err := config.WriteSecretFile(getGatewayCertificatePath(directory), serverPEM); err != nil {
		return err
	}
	return config.WriteSecretFile(getAuthorityPath(directory), authorityPEM)
}
