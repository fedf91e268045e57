package certadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// CertificateReport describes one certificate. Name is empty if only its revocation is known.
type CertificateReport struct {
	Name      string           `json:"name"`
	Roles     []config.Role    `json:"roles"`
	Serial    rpc.SerialNumber `json:"serial"`
	IsRevoked bool             `json:"revoked"`
}

// IssueReport describes a credentials file that has been written.
type IssueReport struct {
	CertificateReport
	CredentialsFile string `json:"credentials_file"`
	// ConfigFile is set for a new administrator, and FormerSerial for a replaced certificate, which is still valid.
	ConfigFile   string           `json:"config_file,omitempty"`
	FormerSerial rpc.SerialNumber `json:"former_serial,omitempty"`
}

// loadIssuer takes the directory of the client's credentials file for an empty directory.
func (client *Client) loadIssuer(directory string) (*config.Issuer, string, error) {
	directory = cmp.Or(directory, filepath.Dir(client.CredentialsFile))
	issuer, err := config.LoadIssuer(directory)
	trusted := client.Cluster.RPC.GetCredentials().Describe().Authorities
	if errors.Is(err, fs.ErrNotExist) {
		err = errkind.NotFound.Errorf("%s has no %s: pass its directory as --dir", directory, config.AuthorityFileName)
	} else if err == nil && !slices.Contains(trusted, issuer.GetCurrentName()) {
		err = errkind.Invalid.Errorf("%s does not trust the authority in %s: one of them is outdated, or of another "+
			"cluster",
			client.CredentialsFile, directory)
	}
	return issuer, directory, err
}

// IssueAdministrator writes the credentials and the configuration of name, and registers them. Like ReissueCredentials,
// it needs only the authority, and works with a client whose own certificate is revoked.
func (client *Client) IssueAdministrator(
	ctx context.Context, directory, name string, role config.Role,
) (*IssueReport, error) {
	if err := config.ValidateName("the administrator's name", name); err != nil {
		return nil, err
	}
	if !slices.Contains(config.AdministratorRoles, role) {
		return nil, errkind.Invalid.Errorf("role %q is not one of %v", role, config.AdministratorRoles)
	}
	issuer, directory, err := client.loadIssuer(directory)
	if err != nil {
		return nil, err
	}
	directory = filepath.Join(directory, config.AdministratorsSubdirectory)
	path, configPath := config.GetCredentialsPath(directory, name), filepath.Join(directory, name+".yaml")
	if _, err := os.Lstat(path); err == nil {
		return nil, errkind.Conflict.Errorf("%s already exists: replace it with `restripe credentials reissue`", path)
	}
	if err := issuer.IssueUnrevokedFile(ctx, client.Dialer, client.Seeds, path, rpc.Holder{Name: name}, role); err != nil {
		return nil, err
	}
	report, err := client.registerFile(ctx, path)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	report.ConfigFile = configPath
	settings := config.Admin{Seeds: client.Seeds, CredentialsFile: filepath.Base(path)}
	if role == config.RoleAdmin {
		// Backups and restores check the master key, which is beside the authority.
		settings.MasterKeyFile = filepath.Join("..", config.MasterKeyFileName)
	}
	return report, config.WriteFile(configPath, settings)
}

// ReissueCredentials gives the holder of the file at path a new key and certificate.
func (client *Client) ReissueCredentials(ctx context.Context, directory, path string) (*IssueReport, error) {
	issuer, _, err := client.loadIssuer(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := rpc.LoadCredentials(path)
	if err != nil {
		return nil, err
	}
	if credentials.GetClusterID() != client.ClusterID {
		return nil, errkind.Invalid.Errorf("credentials file %s belongs to another cluster", path)
	}
	// A revocation of the holder's name must find the former certificate too, unless that is no longer valid.
	former := credentials.Describe()
	if former.Issuer == issuer.GetCurrentName() {
		if _, err := client.registerFile(ctx, path); err != nil && !errors.Is(err, rpc.ErrRevoked) {
			return nil, err
		}
	}
	err = issuer.IssueUnrevokedFile(ctx, client.Dialer, client.Seeds, path, credentials.GetHolder(), former.Roles...)
	if err != nil {
		return nil, err
	}
	report, err := client.registerFile(ctx, path)
	if err != nil {
		return nil, fmt.Errorf("%s is replaced, and its former serial number was %s, but: %w", path, former.Serial, err)
	}
	report.FormerSerial = former.Serial
	return report, nil
}

// registerFile calls the root with the credentials at path, if they are those of an administrator.
func (client *Client) registerFile(ctx context.Context, path string) (*IssueReport, error) {
	holder, err := adminconn.Open(client.Dialer, config.Admin{Seeds: client.Seeds, CredentialsFile: path})
	if err != nil {
		return nil, err
	}
	defer holder.Close()
	credentials := holder.Cluster.RPC.GetCredentials()
	description := credentials.Describe()
	report := &IssueReport{CredentialsFile: path}
	report.CertificateReport = CertificateReport{
		Name: description.Name, Roles: description.Roles, Serial: description.Serial,
	}
	isAdministrator := func(role config.Role) bool { return slices.Contains(config.AdministratorRoles, role) }
	if !slices.ContainsFunc(description.Roles, isAdministrator) {
		return report, nil
	}
	return report, credentials.RunUntilRevoked(ctx, func(ctx context.Context) error {
		_, err := adminconn.CallRoot(ctx, holder, membership.RegisterCertificate, metadata.Empty{})
		if errors.Is(err, errkind.Conflict) {
			return nil
		}
		return err
	})
}

// ListCertificates returns the certificates of the registered administrators, those of nodes, and the revoked ones.
// It leaves out the administrators of an authority that the client no longer trusts.
func (client *Client) ListCertificates(ctx context.Context) ([]CertificateReport, error) {
	certificates, err := adminconn.CallRoot(ctx, client.Conn, membership.ListCertificates, metadata.Empty{})
	if err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	bySerial := map[rpc.SerialNumber]CertificateReport{}
	for _, node := range clusterMap.Nodes {
		bySerial[node.CertificateSerial] = CertificateReport{Name: node.Name, Roles: node.ListCertificateRoles()}
	}
	delete(bySerial, "")
	authorities := client.Cluster.RPC.GetCredentials().Describe().Authorities
	for _, certificate := range certificates {
		if slices.Contains(authorities, certificate.Issuer) {
			bySerial[certificate.Serial] = CertificateReport{Name: certificate.Name, Roles: certificate.Roles}
		}
	}
	for _, serial := range clusterMap.RevokedSerials.ListSerials() {
		if serial.IsHolder() {
			continue
		}
		report := bySerial[serial]
		report.IsRevoked = true
		bySerial[serial] = report
	}
	reports := []CertificateReport{}
	for serial, report := range bySerial {
		report.Serial = serial
		reports = append(reports, report)
	}
	slices.SortFunc(reports, func(left, right CertificateReport) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Serial, right.Serial))
	})
	return reports, nil
}

// RevokeCertificates revokes the certificates whose holder's name or serial number is selector. It returns those that
// are listed, once every node that is up has closed their connections and stored the revocation.
func (client *Client) RevokeCertificates(
	ctx context.Context, selector string, mayStopNodes bool,
) ([]CertificateReport, error) {
	reports, err := client.ListCertificates(ctx)
	if err != nil {
		return nil, err
	}
	serial, serialErr := rpc.ParseSerialNumber(selector)
	reports = slices.DeleteFunc(reports, func(report CertificateReport) bool {
		return report.Serial != serial && (report.Name != selector || selector == "")
	})
	clusterMap := client.Cluster.GetMap()
	if len(reports) == 0 && serialErr != nil {
		return nil, client.revokeUnlistedName(ctx, clusterMap, selector)
	} else if len(reports) == 0 {
		reports = append(reports, CertificateReport{Serial: serial})
	}
	request := membership.RevocationRequest{MayStopNodes: mayStopNodes}
	for index := range reports {
		reports[index].IsRevoked = true
		request.Serials = append(request.Serials, reports[index].Serial)
	}
	switch isName := reports[0].Name == selector; {
	case isName && clusterMap.FormatVersion >= release.Level5:
		request.Name = selector
	case isName:
		slog.Warn("only the listed certificates of this name are revoked: repeat this after `restripe upgrade finalize`")
	}
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return request.Name != "" && node.Name == request.Name })
	if len(nodes) > 0 && !mayStopNodes {
		if err := client.RefuseSharedCertificates(ctx, clusterMap, nodes); err != nil {
			return nil, err
		}
	}
	if _, err := adminconn.CallRoot(ctx, client.Conn, membership.RevokeCertificates, request); err != nil {
		return nil, err
	}
	return reports, client.WaitForRevocations(ctx)
}

// revokeUnlistedName fails with errkind.NotFound also after it has revoked name. A restore or a rotation can omit a
// valid certificate from the list, but a typing error has the same effect and must not count as a success.
func (client *Client) revokeUnlistedName(ctx context.Context, clusterMap *cluster.Map, name string) error {
	notFoundErr := errkind.NotFound.Errorf("no listed certificate has the name %q", name)
	if clusterMap.FormatVersion < release.Level5 || config.ValidateName("name", name) != nil {
		return fmt.Errorf("%w: pass its serial number, or --file", notFoundErr)
	}
	request := membership.RevocationRequest{Name: name}
	if _, err := adminconn.CallRoot(ctx, client.Conn, membership.RevokeCertificates, request); err != nil {
		return err
	}
	if err := client.WaitForRevocations(ctx); err != nil {
		return err
	}
	return fmt.Errorf("%w, so check its spelling; every unlisted certificate with that name is now revoked", notFoundErr)
}
