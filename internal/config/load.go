package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"restripe/internal/base/errkind"
)

// Defaults of a Server.
const (
	DefaultLinkBandwidth Bandwidth = 10_000_000_000 / 8
	DefaultAccessLogSize Size      = 1 << 30
	DefaultReadCacheSize Size      = 128 << 20
	DefaultCohort                  = "default"
)

var unknownFieldPattern = regexp.MustCompile(`field (.*) not found in type \S+`)

// LoadServer reads and validates a server's file. Relative paths in it are resolved against the file's directory.
func LoadServer(path string) (Server, error) {
	return loadFile(path, Server.Validate)
}

// LoadAdmin is LoadServer for an administrator's file. It also accepts a server's file.
func LoadAdmin(path string) (Admin, error) {
	server, err := loadFile(path, func(server Server) error { return server.Admin.Validate() })
	return server.Admin, err
}

// WriteFile atomically replaces path with the YAML form of configuration.
func WriteFile[Configuration Admin | Server](path string, configuration Configuration) error {
	encoded, err := yaml.Marshal(configuration)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// ReplaceSeeds atomically rewrites a valid file, and keeps its other keys.
func ReplaceSeeds(path string, seeds []string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document map[string]yaml.Node
	if err := yaml.Unmarshal(encoded, &document); err != nil {
		return err
	}
	var list yaml.Node
	if err := list.Encode(seeds); err != nil {
		return err
	}
	document["seeds"] = list
	if encoded, err = yaml.Marshal(document); err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func loadFile(path string, validate func(Server) error) (Server, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return Server{}, err
	}
	encoded, err := os.ReadFile(absolutePath)
	if err != nil {
		return Server{}, fmt.Errorf("read config file: %w", err)
	}
	server, err := decodeServer(encoded)
	if err == nil {
		server.applyDefaults()
		err = server.resolvePaths(filepath.Dir(absolutePath))
	}
	if err == nil {
		err = validate(server)
	}
	if err != nil {
		return Server{}, errkind.Invalid.Errorf("config file %s: %w", path, err)
	}
	return server, nil
}

func decodeServer(encoded []byte) (Server, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(encoded))
	decoder.KnownFields(true)
	var server Server
	err := decoder.Decode(&server)
	if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		return Server{}, errors.New(unknownFieldPattern.ReplaceAllString(typeError.Errors[0], `unknown key "$1"`))
	}
	if errors.Is(err, io.EOF) {
		return Server{}, errors.New("the file is empty")
	}
	if err != nil {
		return Server{}, explainSyntaxError(encoded, err)
	}
	var secondDocument any
	if err := decoder.Decode(&secondDocument); secondDocument != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return Server{}, errors.New("the file has more than one YAML document")
	}
	return server, nil
}

// explainSyntaxError adds a cause that text copied from a web page often has, and that the parser does not name.
func explainSyntaxError(encoded []byte, err error) error {
	for index, line := range strings.Split(string(encoded), "\n") {
		switch {
		case strings.HasPrefix(line, "```"):
			return fmt.Errorf("%w (line %d is a Markdown code fence: delete it)", err, index+1)
		case strings.Contains(line, "\u00a0"):
			return fmt.Errorf("%w (line %d has a no-break space, U+00A0: replace it with a space)", err, index+1)
		}
	}
	return err
}

func (server *Server) applyDefaults() {
	server.Cohort = cmp.Or(server.Cohort, DefaultCohort)
	server.Host = strings.ToLower(server.Host)
	server.ListenAddress = cmp.Or(server.ListenAddress, server.Address)
	server.LinkBandwidth = cmp.Or(server.LinkBandwidth, DefaultLinkBandwidth)
	for index, role := range server.Roles {
		server.Roles[index] = Role(strings.ToLower(string(role)))
	}
}

func (server *Server) resolvePaths(baseDirectory string) error {
	for _, path := range []*string{
		&server.CredentialsFile, &server.MasterKeyFile, &server.Directory, &server.JournalDirectory,
		&server.S3CertificateFile, &server.S3KeyFile, &server.AccessLogFile,
	} {
		if strings.HasPrefix(*path, "~") || strings.HasPrefix(*path, "$") {
			return fmt.Errorf("path %q starts with %q, which is not expanded: write the full path", *path, (*path)[0])
		}
		*path = ResolvePath(baseDirectory, *path)
	}
	return nil
}

// ResolvePath returns what path means in a file in baseDirectory.
func ResolvePath(baseDirectory, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(baseDirectory, path)
}
