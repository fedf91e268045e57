// Package schema checks that this build can decode every record and call of the released format levels, including
// those that no stored cluster happens to contain. It compares CBOR structure, so Go names and packages may change.
package schema

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
)

const (
	packagePrefix = "restripe/internal/"
	structOpening = "<"
	structClosing = ">"
)

var (
	shouldWriteFixture = flag.Bool("write-fixture", false, "replace the schema of the unreleased format level first")
	structPattern      = regexp.MustCompile(structOpening + "([^" + structClosing + "]*)" + structClosing)

	// retiredFields are the stored fields that no field of this build has, as "struct key".
	retiredFields = []string{
		// The stored failure domain replaces these, and the first start derives it from the policies.
		"cluster.Config 12", "cluster.Wave 9", "cluster.Restore 8",
		// Key.UnmarshalCBOR converts these grants.
		"cluster/access.Key 4",
	}
)

// typeName describes a CBOR value, as in "integer" or "map[string][]<metadata.Bucket>".
type typeName string

// fields has the type of each key of a struct.
type fields map[string]typeName

type schema struct {
	Level release.Level `json:"level"`
	// Tables has the record types of each key prefix.
	Tables map[string][]typeName `json:"tables"`
	// Calls has the request and the response of each method.
	Calls   map[string][]typeName `json:"calls,omitempty"`
	Structs map[string]fields     `json:"structs"`
}

type comparison struct {
	stored, current *schema
	// visitedPairs ends the recursion of recursive types.
	visitedPairs map[[2]string]bool
}

// checkType fails unless currentType has every field of storedType, with the same key and form.
func checkType(stored, current *schema, storedType, currentType typeName) error {
	return comparison{stored, current, map[[2]string]bool{}}.compareTypes(storedType, currentType)
}

func (c comparison) compareTypes(storedType, currentType typeName) error {
	getForm := func(name typeName) string { return structPattern.ReplaceAllString(string(name), "struct") }
	if getForm(storedType) != getForm(currentType) {
		return fmt.Errorf("type %s has become %q", storedType, currentType)
	}
	currentStructs := structPattern.FindAllStringSubmatch(string(currentType), -1)
	var problems []error
	for index, match := range structPattern.FindAllStringSubmatch(string(storedType), -1) {
		problems = append(problems, c.compareStructs(match[1], currentStructs[index][1]))
	}
	return errors.Join(problems...)
}

func (c comparison) compareStructs(storedName, currentName string) error {
	pair := [2]string{storedName, currentName}
	if c.visitedPairs[pair] {
		return nil
	}
	c.visitedPairs[pair] = true
	var problems []error
	storedFields := c.stored.Structs[storedName]
	for _, key := range slices.Sorted(maps.Keys(storedFields)) {
		currentType, exists := c.current.Structs[currentName][key]
		if !exists && slices.Contains(retiredFields, storedName+" "+key) {
			continue
		}
		if err := c.compareTypes(storedFields[key], currentType); err != nil {
			problems = append(problems, fmt.Errorf("%s key %s: %w", storedName, key, err))
		}
	}
	return errors.Join(problems...)
}

// listIncompatibilities returns the tables and calls of stored that current cannot decode.
func listIncompatibilities(stored, current *schema) (problems []string) {
	for prefix, records := range stored.Tables {
		for _, record := range records {
			// The root and the object tablets may use one prefix for different records.
			var errs []error
			for _, candidate := range current.Tables[prefix] {
				errs = append(errs, checkType(stored, current, record, candidate))
			}
			if !slices.Contains(errs, nil) {
				problems = append(problems, fmt.Sprintf("table %s does not read %s: %v", prefix, record, errs))
			}
		}
	}
	for method, messages := range stored.Calls {
		candidates, exists := current.Calls[method]
		if !exists {
			problems = append(problems, "call "+method+" is missing")
			continue
		}
		for index, message := range messages {
			if err := checkType(stored, current, message, candidates[index]); err != nil {
				problems = append(problems, fmt.Sprintf("call %s: %v", method, err))
			}
		}
	}
	slices.Sort(problems)
	return problems
}

func writeSchema(t *testing.T, written *schema) {
	file, err := os.Create(fmt.Sprintf("testdata/level-%d.json", written.Level))
	require.NoError(t, err)
	encoder := json.NewEncoder(file)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "\t")
	require.NoError(t, errors.Join(encoder.Encode(written), file.Close()))
}

func TestStoredSchemasRemainReadable(t *testing.T) {
	if testing.Short() {
		t.Skip("slow: type-checks all packages")
	}
	current := extractSchema(t, "../..")
	current.Level = release.MaxLevel
	if *shouldWriteFixture {
		writeSchema(t, current)
	}
	paths, err := filepath.Glob("testdata/level-*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var stored schema
		require.NoError(t, json.Unmarshal(content, &stored))
		require.NotEmpty(t, stored.Tables, path)
		// This build shares no cluster with a release below MinLevel, but it reads that release's records.
		if stored.Level < release.MinLevel {
			stored.Calls = nil
		}
		for _, problem := range listIncompatibilities(&stored, current) {
			t.Errorf("%s: %s", path, problem)
		}
	}
}

func TestListIncompatibilities(t *testing.T) {
	newSchema := func(name string, nested fields) *schema {
		return &schema{
			Tables:  map[string][]typeName{"0x01": {typeName("<" + name + ">")}},
			Calls:   map[string][]typeName{"Get": {"string", "[]<nested>"}},
			Structs: map[string]fields{name: {"1": "map[string]<nested>"}, "nested": nested},
		}
	}
	stored := newSchema("record", fields{"1": "integer", "2": "[]<nested>"})
	for name, testCase := range map[string]struct {
		current       *schema
		expectedCount int
	}{
		"renamed struct":     {newSchema("renamed", fields{"1": "integer", "2": "[]<nested>"}), 0},
		"added field":        {newSchema("record", fields{"1": "integer", "2": "[]<nested>", "3": "bool"}), 0},
		"changed key":        {newSchema("record", fields{"3": "integer", "2": "[]<nested>"}), 2},
		"changed type":       {newSchema("record", fields{"1": "string", "2": "[]<nested>"}), 2},
		"no tables or calls": {&schema{}, 2},
	} {
		require.Len(t, listIncompatibilities(stored, testCase.current), testCase.expectedCount, name)
	}
}
