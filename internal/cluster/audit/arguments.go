package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"strings"
	"time"

	"restripe/internal/base/topology"
)

const (
	maxArgumentBytes = 8 << 10
	// maxElementCount bounds each list of a request.
	maxElementCount = 256
	redactedValue   = "[redacted]"
)

var (
	secretNamePattern   = regexp.MustCompile(`(?i)secret|password|private|token`)
	wordBoundaryPattern = regexp.MustCompile(`([a-z0-9])([A-Z])`)
)

// argumentEncoder converts any request to the types of encoding/json, so that a new method needs no code here. It
// redacts all byte strings, and every field whose name matches secretNamePattern.
type argumentEncoder struct {
	// getNodeName returns "" for an unknown node.
	getNodeName func(topology.NodeID) string
}

// formatArguments returns a JSON object. That of a request above maxArgumentBytes holds its beginning as a string.
func formatArguments(request any, getNodeName func(topology.NodeID) string) string {
	converted := argumentEncoder{getNodeName}.convertValue(reflect.ValueOf(request))
	arguments, isObject := converted.(map[string]any)
	if !isObject {
		arguments = map[string]any{}
		if converted != nil {
			arguments["value"] = converted
		}
	}
	removeUnchanged(arguments)
	// convertValue returns nothing that json.Marshal refuses.
	encoded, _ := json.Marshal(arguments)
	if len(encoded) > maxArgumentBytes {
		// Escapes at most double the length of JSON text.
		encoded, _ = json.Marshal(map[string]any{"truncated": string(encoded[:maxArgumentBytes/2-16])})
	}
	return string(encoded)
}

// removeUnchanged reduces the fields Expected and Next of a compare-and-swap to the entries that it changes.
func removeUnchanged(arguments map[string]any) {
	expected, hasExpected := arguments["expected"].(map[string]any)
	next, hasNext := arguments["next"].(map[string]any)
	if !hasExpected || !hasNext {
		return
	}
	maps.DeleteFunc(next, func(name string, value any) bool { return reflect.DeepEqual(value, expected[name]) })
	maps.DeleteFunc(expected, func(name string, _ any) bool {
		_, isChanged := next[name]
		return !isChanged
	})
}

func (encoder argumentEncoder) convertValue(value reflect.Value) any {
	switch value.Kind() {
	case reflect.Invalid:
		return nil
	case reflect.Pointer, reflect.Interface:
		return encoder.convertValue(value.Elem())
	case reflect.Slice, reflect.Array:
		return encoder.convertList(value)
	case reflect.Map:
		entries := map[string]any{}
		for key, entry := range value.Seq2() {
			entries[fmt.Sprint(encoder.convertValue(key))] = encoder.convertValue(entry)
		}
		return entries
	case reflect.Struct:
		if instant, isTime := value.Interface().(time.Time); isTime {
			return instant.UTC().Format(time.RFC3339)
		}
		fields := map[string]any{}
		encoder.addFields(fields, value)
		return fields
	}
	return encoder.convertScalar(value)
}

func (encoder argumentEncoder) convertScalar(value reflect.Value) any {
	switch scalar := value.Interface().(type) {
	case topology.NodeID:
		return cmp.Or(encoder.getNodeName(scalar), scalar.String())
	case fmt.Stringer:
		return scalar.String()
	}
	if value.CanFloat() && (math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0)) {
		return fmt.Sprint(value.Float())
	}
	return value.Interface()
}

func (encoder argumentEncoder) convertList(list reflect.Value) any {
	if list.Type().Elem() == reflect.TypeFor[byte]() {
		return redactedValue
	}
	elements := []any{}
	for index := range min(list.Len(), maxElementCount) {
		elements = append(elements, encoder.convertValue(list.Index(index)))
	}
	if omittedCount := list.Len() - len(elements); omittedCount > 0 {
		elements = append(elements, fmt.Sprintf("[%d more]", omittedCount))
	}
	return elements
}

// addFields flattens embedded structs. It leaves out zero pointers, lists and structs, and keeps zero scalars.
func (encoder argumentEncoder) addFields(fields map[string]any, record reflect.Value) {
	for index := range record.NumField() {
		field, value := record.Type().Field(index), record.Field(index)
		name := strings.ToLower(wordBoundaryPattern.ReplaceAllString(field.Name, "${1}_${2}"))
		switch {
		case !field.IsExported() || isEmpty(value):
		case secretNamePattern.MatchString(field.Name):
			fields[name] = redactedValue
		case field.Anonymous && value.Kind() == reflect.Struct:
			encoder.addFields(fields, value)
		default:
			fields[name] = encoder.convertValue(value)
		}
	}
}

func isEmpty(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Struct:
		return value.IsZero()
	}
	return false
}
