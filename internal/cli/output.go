package cli

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
)

// checkedOutput keeps the first error of the standard output, which the functions that print text do not return.
type checkedOutput struct {
	destination io.Writer
	firstError  atomic.Pointer[error]
}

func (output *checkedOutput) Write(data []byte) (int, error) {
	count, err := output.destination.Write(data)
	if err != nil {
		output.firstError.CompareAndSwap(nil, &err)
	}
	return count, err
}

func (output *checkedOutput) getError() error {
	if err := output.firstError.Load(); err != nil {
		return fmt.Errorf("the output is incomplete: %w", *err)
	}
	return nil
}

// findRegularFile returns nil unless the output is redirected to a regular file.
func (output *checkedOutput) findRegularFile() (*os.File, os.FileInfo) {
	if file, isFile := output.destination.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info
		}
	}
	return nil, nil
}

// printSecret returns nil once the output has what printText writes. A file to which that is redirected first becomes
// unreadable for other users, and is then synced.
func printSecret(command *cobra.Command, printText func() error) error {
	// A pipe without a reader must fail the write, and not end the process before the caller has undone its change.
	signal.Ignore(syscall.SIGPIPE)
	output := command.OutOrStdout().(*checkedOutput)
	file, info := output.findRegularFile()
	if file != nil {
		if err := file.Chmod(info.Mode() &^ 0o077); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "Other users may be able to read the output file:", err)
		}
	}
	if err := printText(); err != nil {
		return err
	}
	if err := output.getError(); err != nil || file == nil {
		return err
	}
	return file.Sync()
}
