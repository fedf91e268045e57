package config

import (
	"cmp"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"restripe/internal/base/errkind"
)

// MinAccessLogSize is also the most that a gateway writes to its access log at once.
const MinAccessLogSize Size = 4 << 20

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate returns an errkind.Invalid error that names the first unusable key.
func (admin Admin) Validate() error {
	if len(admin.Seeds) == 0 {
		return errkind.Invalid.Errorf("seeds is required: list the addresses of the servers with the metadata role")
	}
	for index, seed := range admin.Seeds {
		if err := validateRemoteAddress("seeds", seed); err != nil {
			return err
		}
		if slices.Contains(admin.Seeds[:index], seed) {
			return errkind.Invalid.Errorf("seeds lists %q twice", seed)
		}
	}
	return validatePresence("credentials_file", admin.CredentialsFile)
}

// Validate returns an errkind.Invalid error that names the first unusable key.
func (server Server) Validate() error {
	return cmp.Or(
		server.Admin.Validate(),
		ValidateName("name", server.Name),
		ValidateName("rack", server.Rack),
		server.validateHost(),
		ValidateName("cohort", server.Cohort),
		validateRoles(server.Roles),
		validatePresence("directory", server.Directory),
		server.validateJournalDirectory(),
		validateRemoteAddress("address", server.Address),
		validateAddress("listen_address", cmp.Or(server.ListenAddress, server.Address)),
		server.validateSourceAddress(),
		ValidateDomain(server.S3Domain),
		server.validateGatewayKeys(),
	)
}

func (server Server) validateHost() error {
	if server.Host == "" {
		return nil
	}
	return ValidateName("host", server.Host)
}

func (server Server) validateJournalDirectory() error {
	relativePath, err := filepath.Rel(server.Directory, server.JournalDirectory)
	if server.JournalDirectory != "" && err == nil && filepath.IsLocal(relativePath) {
		return errkind.Invalid.Errorf("journal_directory %q must be outside directory %q",
			server.JournalDirectory, server.Directory)
	}
	return nil
}

func (server Server) validateSourceAddress() error {
	if server.SourceAddress != "" && net.ParseIP(server.SourceAddress) == nil {
		return errkind.Invalid.Errorf("source_address %q must be an IP address without a port", server.SourceAddress)
	}
	return nil
}

func (server Server) validateGatewayKeys() error {
	switch {
	case server.S3KeyFile != "" && server.S3CertificateFile == "":
		return errkind.Invalid.Errorf("s3_key_file is set, but s3_certificate_file is not")
	case server.AccessLogSize != 0 && server.AccessLogSize < MinAccessLogSize:
		return errkind.Invalid.Errorf("access_log_size %s must be at least %s", server.AccessLogSize, MinAccessLogSize)
	case slices.Contains(server.Roles, RoleGateway):
		return validateAddress("s3_address", server.S3Address)
	}
	for _, key := range []struct{ name, value string }{
		{"s3_address", server.S3Address}, {"s3_certificate_file", server.S3CertificateFile},
		{"access_log_file", server.AccessLogFile},
	} {
		if key.value != "" {
			return errkind.Invalid.Errorf("%s is set, but roles does not include %s", key.name, RoleGateway)
		}
	}
	return nil
}

var domainPattern = regexp.MustCompile(`^([a-z0-9-]+\.)*[a-z][a-z0-9-]*$`)

// ValidateDomain checks the value of s3_domain, which may be empty.
func ValidateDomain(domain string) error {
	if domain != "" && !domainPattern.MatchString(domain) {
		return errkind.Invalid.Errorf("s3_domain %q must be a DNS name in lower case, without a scheme, port or "+
			"wildcard", domain)
	}
	return nil
}

func validateRoles(roles []Role) error {
	if len(roles) == 0 {
		return errkind.Invalid.Errorf("roles is required: list one or more of %s, %s and %s", RoleStorage, RoleGateway,
			RoleMetadata)
	}
	for index, role := range roles {
		if role != RoleStorage && role != RoleGateway && role != RoleMetadata {
			return errkind.Invalid.Errorf("unknown role %q: expected %s, %s or %s", role, RoleStorage, RoleGateway,
				RoleMetadata)
		}
		if slices.Contains(roles[:index], role) {
			return errkind.Invalid.Errorf("roles lists %q twice", role)
		}
	}
	return nil
}

func validatePresence(key, value string) error {
	if value == "" {
		return errkind.Invalid.Errorf("%s is required", key)
	}
	return nil
}

// ValidateName returns an errkind.Invalid error that names key unless name is usable as a file name.
func ValidateName(key, name string) error {
	if name != "" && !namePattern.MatchString(name) {
		return errkind.Invalid.Errorf("invalid %s %q: expected at most 63 letters, digits, '.', '_' or '-', "+
			"starting with a letter or digit", key, name)
	}
	return validatePresence(key, name)
}

func validateAddress(key, address string) error {
	if address == "" {
		return validatePresence(key, address)
	}
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 {
		return errkind.Invalid.Errorf("invalid %s value %q: expected HOST:PORT with a port from 1 to 65535", key,
			address)
	}
	return ValidateNumericHost(key, host)
}

// numericHostPattern matches no DNS name, whose last label is not numeric (RFC 1123, section 2.1).
var numericHostPattern = regexp.MustCompile(`(^|\.)\d+\.?$`)

// ValidateNumericHost refuses a malformed IPv4 address, which would be taken for a DNS name.
func ValidateNumericHost(key, host string) error {
	if _, err := netip.ParseAddr(host); err != nil && numericHostPattern.MatchString(host) {
		return errkind.Invalid.Errorf("invalid %s %q: an IPv4 address has four numbers from 0 to 255, without "+
			"leading zeros",
			key, host)
	}
	return nil
}

// validateRemoteAddress also rejects wildcard hosts, to which another machine cannot connect.
func validateRemoteAddress(key, address string) error {
	if err := validateAddress(key, address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return errkind.Invalid.Errorf("invalid %s value %q: other nodes cannot connect to a wildcard host", key,
			address)
	}
	return nil
}
