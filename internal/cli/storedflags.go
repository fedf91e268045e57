package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"restripe/internal/base/statefile"
)

// storedFlags holds the arguments of a command's flags by name, so that a later run in the same directory keeps those
// that it omits.
type storedFlags map[string][]string

var storedFlagsFile = statefile.Format[storedFlags]{FileName: "flags.json", Version: 1}

// recordingValue adds each argument of its flag to stored.
type recordingValue struct {
	pflag.Value
	name   string
	stored storedFlags
}

func (value recordingValue) Set(argument string) error {
	value.stored[value.name] = append(value.stored[value.name], argument)
	return value.Value.Set(argument)
}

// recordFlags returns the map that receives the arguments of all flags that flags has now.
func recordFlags(flags *pflag.FlagSet) storedFlags {
	stored := storedFlags{}
	flags.VisitAll(func(flag *pflag.Flag) {
		flag.Value = recordingValue{flag.Value, flag.Name, stored}
		// An empty value clears the stored one.
		allowEmptyValue(flags, flag.Name)
	})
	return stored
}

// restoreFlags sets each flag that the command line omits to its arguments in directory, and returns those flags.
// previous holds all flags in directory.
func restoreFlags(flags *pflag.FlagSet, directory string) (previous storedFlags, restored []string, err error) {
	previous, err = storedFlagsFile.Load(vfs.Default, directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%w; delete that file, and pass all flags again", err)
	}
	for _, name := range slices.Sorted(maps.Keys(previous)) {
		if flags.Changed(name) {
			continue
		}
		for _, argument := range previous[name] {
			if err := flags.Set(name, argument); err != nil {
				return nil, nil, fmt.Errorf("%s in %s: %w", storedFlagsFile.FileName, directory, err)
			}
			restored = append(restored, fmt.Sprintf("--%s=%s", name, argument))
		}
	}
	return previous, restored, nil
}

// getClearedArgument returns the stored value of the string flag name, if its currentValue is empty.
func (stored storedFlags) getClearedArgument(name, currentValue string) string {
	if arguments := stored[name]; len(arguments) > 0 && currentValue == "" {
		return arguments[len(arguments)-1]
	}
	return ""
}

func (stored storedFlags) saveFlags(directory string) error {
	return storedFlagsFile.Save(vfs.Default, directory, stored)
}
