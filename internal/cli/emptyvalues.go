package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptyValueAnnotation marks a flag whose empty value has a meaning of its own.
const emptyValueAnnotation = "accepts-empty-value"

// allowEmptyValue exempts the flag name from refuseEmptyValues.
func allowEmptyValue(flags *pflag.FlagSet, name string) {
	_ = flags.SetAnnotation(name, emptyValueAnnotation, nil) // Only a missing flag fails.
}

// nonEmptyValue refuses an empty argument.
type nonEmptyValue struct{ pflag.Value }

func (value nonEmptyValue) Set(argument string) error {
	if argument == "" {
		return errors.New("the value is empty")
	}
	return value.Value.Set(argument)
}

func refuseEmptyArguments(command *cobra.Command, arguments []string) error {
	if index := slices.Index(arguments, ""); index >= 0 {
		return fmt.Errorf("argument %d of %s is empty", index+1, command.Name())
	}
	return nil
}

// refuseEmptyValues keeps command and its subcommands from taking an unset shell variable for an omitted flag or
// argument, which would select all nodes, cohorts, customers or keys, or a default file.
func refuseEmptyValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		// pflag refuses an empty bool or duration, and its help hides a zero default only for its own types.
		_, isAllowed := flag.Annotations[emptyValueAnnotation]
		if isAllowed || flag.Value.Type() == "bool" || flag.Value.Type() == "duration" {
			return
		}
		if flag.DefValue == "[]" {
			flag.DefValue = ""
		}
		flag.Value = nonEmptyValue{flag.Value}
	})
	if command.Args != nil {
		command.Args = cobra.MatchAll(command.Args, refuseEmptyArguments)
	}
	for _, subcommand := range command.Commands() {
		refuseEmptyValues(subcommand)
	}
}
