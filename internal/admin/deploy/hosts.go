// Package deploy turns a list of hosts into the configuration and credentials of each host's nodes.
package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// Host is one line of a host list. Empty fields take their defaults in WriteFiles.
type Host struct {
	// Name identifies the host as a failure domain, and is the prefix of its nodes' names.
	Name string
	// Address is the DNS name or IP address at which other hosts reach this one. It defaults to Name.
	Address string
	Rack    string
	Cohort  string
	Roles   []config.Role
	// Disks holds one directory per node.
	Disks []string
	// DiskCohorts overrides Cohort for some disks. Its keys are cleaned paths.
	DiskCohorts map[string]string
	// MetadataDisk is the directory of a further node, which has the host's roles other than storage.
	MetadataDisk string
	// JournalDisk holds a journal directory for each of Disks, named after its node.
	JournalDisk   string
	LinkBandwidth config.Bandwidth
}

// ParseHosts reads lines of the form "HOST [KEY=VALUE]...", with the keys of Host.setField.
// It ignores blank lines and comments.
func ParseHosts(text string) ([]Host, error) {
	text, _, err := transform.String(textunicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, errkind.Invalid.Errorf("decode the list: %w", err)
	}
	var hosts []Host
	names, addresses := lineNumbers{}, lineNumbers{}
	racks, cohorts := nameSpellings{}, nameSpellings{}
	for index, line := range lineBreakPattern.Split(text, -1) {
		fields := splitFields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		err = cmp.Or(err,
			names.addUnique("host", host.Name, index+1),
			addresses.addUnique("address", host.getAddress(), index+1),
			racks.addName("rack", host.Rack),
			cohorts.addName("cohort", host.Cohort))
		for _, cohort := range slices.Sorted(maps.Values(host.DiskCohorts)) {
			err = cmp.Or(err, cohorts.addName("cohort", cohort))
		}
		if err != nil {
			return nil, errkind.Invalid.Errorf("line %d: %w", index+1, err)
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errkind.Invalid.Errorf("the list has no hosts")
	}
	return hosts, nil
}

// splitFields omits a comment. As in a shell, that begins with a field that starts with "#", so a directory may contain
// the character.
func splitFields(line string) []string {
	fields := strings.Fields(line)
	if index := slices.IndexFunc(fields, func(field string) bool { return strings.HasPrefix(field, "#") }); index >= 0 {
		return fields[:index]
	}
	return fields
}

// lineNumbers maps a value to the line that has it.
type lineNumbers map[string]int

func (numbers lineNumbers) addUnique(key, value string, lineNumber int) error {
	if previous, exists := numbers[value]; exists {
		return fmt.Errorf("%s %s is already on line %d", key, value, previous)
	}
	numbers[value] = lineNumber
	return nil
}

// nameSpellings maps a name in lower case to its spelling in the list.
type nameSpellings map[string]string

// addName refuses a second spelling, because placement would count one rack as two.
func (spellings nameSpellings) addName(key, name string) error {
	if previous, exists := spellings[strings.ToLower(name)]; exists && previous != name {
		return fmt.Errorf("%s %q differs from an earlier line's %q only in letter case", key, name, previous)
	}
	spellings[strings.ToLower(name)] = name
	return nil
}

// validateDisks refuses lists with which a node would store its shards outside the intended disk, or on another node's.
func validateDisks(disks []string) error {
	isListed := map[string]bool{}
	for _, disk := range disks {
		for _, character := range disk {
			if isInvalidInDisk(character) {
				return fmt.Errorf("disk %q contains %q: expected literal directories separated by commas, without "+
					"quotes or patterns",
					disk, character)
			}
		}
		if disk == "" || disk != strings.TrimSpace(disk) {
			return fmt.Errorf("disk %q is empty, or begins or ends with a space", disk)
		}
		if isListed[filepath.Clean(disk)] {
			return fmt.Errorf("disk %q is listed twice", disk)
		}
		isListed[filepath.Clean(disk)] = true
	}
	return nil
}

// typingErrors match directories that are probably something else. Device names such as pci-0000:00:1f.2 do not match.
var typingErrors = []struct {
	pattern *regexp.Regexp
	meaning string
}{
	{regexp.MustCompile(`=`), "a field that follows a comma instead of a space"},
	{regexp.MustCompile(`:/`), "a list with a colon instead of a comma"},
	{regexp.MustCompile(`(^|/)[^/:]*:([A-Za-z]|\d{4})[^/:]*$`), "an item of disk_cohorts"},
	{regexp.MustCompile(`[^/.]\.\.+[^.]`), "a range"},
}

// validateTypedDisks is validateDisks for a list that an operator has typed. A final slash confirms an unusual name.
func validateTypedDisks(disks []string) error {
	if err := validateDisks(disks); err != nil {
		return err
	}
	for _, disk := range disks {
		var meaning string
		if !filepath.IsAbs(disk) && !strings.HasPrefix(disk, ".") && slices.ContainsFunc(disks, filepath.IsAbs) {
			meaning = "an incomplete path"
		}
		for _, typingError := range typingErrors {
			if typingError.pattern.MatchString(disk) {
				meaning = typingError.meaning
				break
			}
		}
		if meaning != "" && !strings.HasSuffix(disk, "/") {
			return fmt.Errorf("disk %q looks like %s: correct it, or append a slash if it is one directory", disk, meaning)
		}
	}
	return nil
}

// isInvalidInDisk holds for shell syntax, and for the quotes, separators and invisible characters of formatted text.
func isInvalidInDisk(character rune) bool {
	return strings.ContainsRune("`{}[]*?;~$\uff0c\u3001\uff1b", character) ||
		unicode.Is(unicode.Quotation_Mark, character) || !unicode.IsPrint(character)
}

func (host Host) getAddress() string { return cmp.Or(host.Address, host.Name) }

func (host Host) validateAddress() error {
	address := host.getAddress()
	if net.ParseIP(address) != nil {
		return nil
	}
	return cmp.Or(config.ValidateName("address", address), config.ValidateNumericHost("address", address))
}

func parseHost(fields []string) (Host, error) {
	host := Host{Name: strings.ToLower(fields[0])}
	if err := config.ValidateName("host", host.Name); err != nil {
		return host, err
	}
	var keys []string
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		key = strings.ReplaceAll(strings.ToLower(key), "-", "_")
		items := strings.Split(value, ",")
		if slices.Contains(items, "") || slices.Contains(keys, key) {
			return host, fmt.Errorf("invalid field %q: expected each KEY=VALUE once, without spaces or empty values",
				field)
		}
		keys = append(keys, key)
		if err := host.setField(key, value); err != nil {
			return host, err
		}
	}
	if host.MetadataDisk != "" && host.Roles != nil && !slices.Contains(host.Roles, config.RoleMetadata) {
		return host, fmt.Errorf("metadata_disk is set, but roles does not include %s", config.RoleMetadata)
	}
	return host, cmp.Or(host.validateAddress(), validateTypedDisks(host.Disks))
}

func (host *Host) setField(key, value string) (err error) {
	items := strings.Split(value, ",")
	switch key {
	case "address":
		host.Address = strings.ToLower(value)
	case "rack":
		host.Rack = value
	case "cohort":
		host.Cohort = value
	case "disks":
		host.Disks = items
	case "disk_cohorts":
		host.DiskCohorts, err = parseDiskCohorts(items)
	case "metadata_disk":
		if len(items) > 1 {
			return fmt.Errorf("metadata_disk %q must be one directory", value)
		}
		host.MetadataDisk, err = value, validateTypedDisks(items)
	case "journal_disk":
		if len(items) > 1 {
			return fmt.Errorf("journal_disk %q must be one directory", value)
		}
		host.JournalDisk, err = value, validateTypedDisks(items)
	case "link_bandwidth":
		host.LinkBandwidth, err = config.ParseBandwidth(value)
	case "roles":
		for _, role := range items {
			host.Roles = append(host.Roles, config.Role(strings.ToLower(role)))
		}
	default:
		return fmt.Errorf("unknown key %q: expected address, rack, cohort, roles, disks, disk_cohorts, metadata_disk, "+
			"journal_disk or link_bandwidth", key)
	}
	return err
}

// parseDiskCohorts takes items of the form DIRECTORY:COHORT. A directory may contain colons too.
func parseDiskCohorts(items []string) (map[string]string, error) {
	cohorts := map[string]string{}
	for _, item := range items {
		index := strings.LastIndex(item, ":")
		if index <= 0 {
			return nil, fmt.Errorf("invalid item %q of disk_cohorts: expected DIRECTORY:COHORT, such as /mnt/c:new",
				item)
		}
		disk, cohort := filepath.Clean(item[:index]), item[index+1:]
		if _, isListed := cohorts[disk]; isListed {
			return nil, fmt.Errorf("disk_cohorts lists disk %q twice", disk)
		}
		if err := config.ValidateName("cohort", cohort); err != nil {
			return nil, err
		}
		cohorts[disk] = cohort
	}
	return cohorts, nil
}
