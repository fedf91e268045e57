package dashboard

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"restripe/internal/base/certificate"
	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
)

const (
	minInterval    = 100 * time.Millisecond
	requestTimeout = 30 * time.Second
	idleTimeout    = 2 * time.Minute
)

// tokenPattern admits the characters of a bearer token, and the length of rand.Text.
var tokenPattern = regexp.MustCompile(`^[A-Za-z0-9._~+/=-]{26,}$`)

// Options configure Serve.
type Options struct {
	ListenAddress string
	Interval      time.Duration
	// TokenFile is created if it is missing. Without it, the token lasts as long as the process.
	TokenFile string
	// CertificateFile is required unless ListenAddress is a loopback address. KeyFile defaults to the same file.
	CertificateFile, KeyFile string
}

// Serve prints the dashboard's URL to output, and serves until ctx ends.
func Serve(ctx context.Context, source Source, options Options, output io.Writer) error {
	if options.Interval < minInterval {
		return errkind.Invalid.Errorf("--interval %s must be at least %s", options.Interval, minInterval)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener, scheme, err := options.openListener(ctx, &tasks)
	if err != nil {
		return err
	}
	defer listener.Close()
	token, err := loadToken(options.TokenFile)
	if err != nil {
		return err
	}
	// A stored token stays out of the output, which a service manager logs.
	if options.TokenFile != "" {
		fmt.Fprintf(output, "%s://%s/ (the token is in %s)\n", scheme, listener.Addr(), options.TokenFile)
	} else {
		fmt.Fprintf(output, "%s://%s/#token=%s\n", scheme, listener.Addr(), token)
	}
	monitor := NewMonitor(source, options.Interval)
	tasks.Go(func() { monitor.PollUntilDone(ctx) })
	server := &http.Server{
		Handler: NewHandler(monitor, token), ReadTimeout: requestTimeout, WriteTimeout: requestTimeout,
		IdleTimeout: idleTimeout,
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (options Options) openListener(
	ctx context.Context, tasks *sync.WaitGroup,
) (listener net.Listener, scheme string, err error) {
	address, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	switch {
	case err != nil:
		return nil, "", errkind.Invalid.Errorf("--listen must be HOST:PORT: %w", err)
	case options.CertificateFile == "" && options.KeyFile != "":
		return nil, "", errkind.Invalid.Errorf("--key needs --certificate")
	case options.CertificateFile == "" && !address.IP.IsLoopback():
		return nil, "", errkind.Invalid.Errorf("--listen %q is not a loopback address, so it needs --certificate: "+
			"the token would cross the network unencrypted", options.ListenAddress)
	case options.CertificateFile == "":
		listener, err = net.Listen("tcp", address.String())
		return listener, "http", err
	}
	certificates, err := certificate.NewReloader(options.CertificateFile,
		cmp.Or(options.KeyFile, options.CertificateFile))
	if err != nil {
		return nil, "", err
	}
	tasks.Go(func() { certificates.PollFiles(ctx) })
	listener, err = tls.Listen("tcp", address.String(), certificates.NewTLSConfig())
	return listener, "https", err
}

func loadToken(path string) (string, error) {
	if path == "" {
		return rand.Text(), nil
	}
	content, err := statefile.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	}
	if err != nil {
		return "", fmt.Errorf("token file %s: %w", path, err)
	}
	token := strings.TrimSpace(string(content))
	if !tokenPattern.MatchString(token) {
		return "", errkind.Invalid.Errorf("token file %s must hold one line of at least 26 letters, digits or "+
			"._~+/=-: delete it to get a random token", path)
	}
	return token, nil
}
