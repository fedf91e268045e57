// Package deploy turns a list of hosts into the configuration and credentials of each host's nodes.
package deploy

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// Host is one line of a host list. Empty fields take their defaults in WriteFiles.
type Host struct {
	// Name is the DNS name or IPv4 address at which other hosts reach this one.
	Name   string
	Rack   string
	Cohort string
	Roles  []config.Role
	// Disks holds one directory per node.
	Disks []string
}

// ParseHosts reads lines of the form "HOST [rack=NAME] [cohort=NAME] [roles=ROLE,...] [disks=DIR,...]".
// It ignores blank lines and comments.
func ParseHosts(text string) ([]Host, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, errkind.Invalid.Errorf("decode the list: %w", err)
	}
	var hosts []Host
	lineNumbers, racks, cohorts := map[string]int{}, nameSpellings{}, nameSpellings{}
	for index, line := range lineBreakPattern.Split(text, -1) {
		fields := splitFields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if previous := lineNumbers[host.Name]; err == nil && previous > 0 {
			err = fmt.Errorf("host %s is already on line %d", host.Name, previous)
		}
		if err := cmp.Or(err, racks.addName("rack", host.Rack), cohorts.addName("cohort", host.Cohort)); err != nil {
			return nil, errkind.Invalid.Errorf("line %d: %w", index+1, err)
		}
		hosts, lineNumbers[host.Name] = append(hosts, host), index+1
	}
	if len(hosts) == 0 {
		return nil, errkind.Invalid.Errorf("the list has no hosts")
	}
	return hosts, nil
}

// splitFields omits a comment. As in a shell, that begins with a field that starts with "#", so a directory may contain the character.
func splitFields(line string) []string {
	fields := strings.Fields(line)
	if index := slices.IndexFunc(fields, func(field string) bool { return strings.HasPrefix(field, "#") }); index >= 0 {
		return fields[:index]
	}
	return fields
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

// validateDisks refuses shell syntax, with which a node would store its shards outside the intended disk.
func validateDisks(disks []string) error {
	for _, disk := range disks {
		if index := strings.IndexAny(disk, `"'{}[]*?;~$`); index >= 0 {
			return fmt.Errorf("disk %q contains %q: expected literal directories separated by commas, without quotes or patterns", disk, disk[index])
		}
	}
	return nil
}

func parseHost(fields []string) (Host, error) {
	host := Host{Name: strings.ToLower(fields[0])}
	if err := config.ValidateName("host", host.Name); err != nil {
		return host, err
	}
	var keys []string
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		key = strings.ToLower(key)
		items := strings.Split(value, ",")
		if slices.Contains(items, "") || slices.Contains(keys, key) {
			return host, fmt.Errorf("invalid field %q: expected each KEY=VALUE once, without spaces or empty values", field)
		}
		switch keys = append(keys, key); key {
		case "rack":
			host.Rack = value
		case "cohort":
			host.Cohort = value
		case "disks":
			host.Disks = items
		case "roles":
			for _, role := range items {
				host.Roles = append(host.Roles, config.Role(strings.ToLower(role)))
			}
		default:
			return host, fmt.Errorf("unknown key %q: expected rack, cohort, roles or disks", key)
		}
	}
	return host, validateDisks(host.Disks)
}
