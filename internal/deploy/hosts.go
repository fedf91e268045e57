// Package deploy turns a list of hosts into the configuration and credentials of each host's nodes.
package deploy

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"restripe/internal/config"
	"restripe/internal/errkind"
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
// It ignores blank lines and the text after "#".
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	lineNumbers := map[string]int{}
	for index, line := range lineBreakPattern.Split(strings.TrimPrefix(text, "\ufeff"), -1) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if previous := lineNumbers[host.Name]; err == nil && previous > 0 {
			err = fmt.Errorf("host %s is already on line %d", host.Name, previous)
		}
		if err != nil {
			return nil, errkind.Invalid.Errorf("line %d: %w", index+1, err)
		}
		hosts, lineNumbers[host.Name] = append(hosts, host), index+1
	}
	if len(hosts) == 0 {
		return nil, errkind.Invalid.Errorf("the list has no hosts")
	}
	return hosts, nil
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
	return host, nil
}
