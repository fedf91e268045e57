// Command restripe runs and administers an S3 object store that converts stored data between erasure code profiles in place.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"restripe/internal/cli"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal terminates the process without cleanup.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(cli.RunCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
