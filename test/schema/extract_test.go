package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listedPackage is the part of the output of `go list` that type checking needs.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// extractSchema type-checks the packages under internal in moduleDirectory, and describes their tables and calls.
func extractSchema(t *testing.T, moduleDirectory string) *schema {
	command := exec.Command("go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", "./internal/...")
	command.Dir, command.Stderr = moduleDirectory, os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	var packages []listedPackage
	exportPaths := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		require.NoError(t, decoder.Decode(&listed))
		exportPaths[listed.ImportPath] = listed.Export
		if strings.HasPrefix(listed.ImportPath, packagePrefix) {
			packages = append(packages, listed)
		}
	}

	fileSet := token.NewFileSet()
	openExport := func(path string) (io.ReadCloser, error) { return os.Open(exportPaths[path]) }
	checker := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport), IgnoreFuncBodies: true}
	// Without function bodies, the checker reports unused imports. The compiler has already accepted each package.
	checker.Error = func(error) {}
	extracted := &schema{Tables: map[string][]typeName{}, Calls: map[string][]typeName{}, Structs: map[string]fields{}}
	for _, listed := range packages {
		var files []*ast.File
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		checked, _ := checker.Check(listed.ImportPath, fileSet, files, nil)
		for _, name := range checked.Scope().Names() {
			if declared, isConstant := checked.Scope().Lookup(name).(*types.Const); isConstant {
				extracted.addConstant(declared)
			}
		}
	}
	return extracted
}

// addConstant adds declared if it is a table.Table, an rpc.Method or a tablet.Method.
func (s *schema) addConstant(declared *types.Const) {
	named, isNamed := types.Unalias(declared.Type()).(*types.Named)
	if !isNamed || named.TypeArgs().Len() == 0 {
		return
	}
	arguments := named.TypeArgs()
	switch named.Obj().Name() {
	case "Table":
		prefix, _ := constant.Int64Val(declared.Val())
		key := fmt.Sprintf("%#02x", prefix)
		s.Tables[key] = append(s.Tables[key], s.addType(arguments.At(0)))
		slices.Sort(s.Tables[key])
	case "Method":
		s.Calls[constant.StringVal(declared.Val())] = []typeName{s.addType(arguments.At(0)), s.addType(arguments.At(1))}
	}
}

// addType returns the name of the CBOR form of described, and adds the structs that it reaches.
func (s *schema) addType(described types.Type) typeName {
	name := strings.ReplaceAll(types.TypeString(types.Unalias(described), nil), packagePrefix, "")
	if name == "time.Time" {
		return "time"
	}
	switch underlying := described.Underlying().(type) {
	case *types.Basic:
		if underlying.Info()&types.IsInteger != 0 {
			return "integer"
		}
		return typeName(underlying.Name())
	case *types.Pointer:
		return s.addType(underlying.Elem())
	case *types.Map:
		return "map[" + s.addType(underlying.Key()) + "]" + s.addType(underlying.Elem())
	case interface{ Elem() types.Type }:
		if types.Identical(underlying.Elem().Underlying(), types.Typ[types.Byte]) {
			return "bytes"
		}
		return "[]" + s.addType(underlying.Elem())
	case *types.Struct:
		if _, isKnown := s.Structs[name]; !isKnown {
			s.Structs[name] = fields{}
			s.addFields(s.Structs[name], underlying)
		}
		return typeName(structOpening + name + structClosing)
	}
	return "any"
}

// addFields follows the rules of the CBOR library for keys, embedded structs and structs that are encoded as arrays.
func (s *schema) addFields(output fields, described *types.Struct) {
	isArray := false
	for index := range described.NumFields() {
		field, tags := described.Field(index), reflect.StructTag(described.Tag(index))
		key, options, _ := strings.Cut(cmp.Or(tags.Get("cbor"), tags.Get("json")), ",")
		embedded, isStruct := field.Type().Underlying().(*types.Struct)
		switch {
		case options == "toarray":
			isArray = true
		case field.Embedded() && isStruct && key == "":
			s.addFields(output, embedded)
		case !field.Exported() || key == "-":
		case isArray:
			output["index "+strconv.Itoa(len(output))] = s.addType(field.Type())
		default:
			output[cmp.Or(key, field.Name())] = s.addType(field.Type())
		}
	}
}
