package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/cli/display"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// rebalanceTimeout covers the report of a rebalance, which plans every volume.
const rebalanceTimeout = 5 * time.Minute

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "List, drain, remove and rebalance nodes, and prepare them for a stop",
		newNodeListCommand(), newConfirmCommand(), newDrainCommand(), newRemoveCommand(), newRebalanceCommand(),
		newSafeToStopCommand(), newDeclareLostCommand(), newProfileCommand(),
		newCommandGroup("maintenance", "Take nodes out of service for a limited time", newMaintenanceStartCommand(),
			newMaintenanceEndCommand()))
}

// setNodeAction is setAdminAction for a command that selects nodes by its arguments, --host, --rack and --cohort.
func setNodeAction(
	command *cobra.Command, mayBeEmpty bool, action func(context.Context, *admin.Client, cluster.NodeSelector) error,
) *cobra.Command {
	var selector cluster.NodeSelector
	command.Use += " [NAME...]"
	command.Flags().StringSliceVar(&selector.Hosts, "host", nil, "select only the nodes of this `host`")
	command.Flags().StringSliceVar(&selector.Racks, "rack", nil, "select only the nodes of this `rack`")
	command.Flags().StringSliceVar(&selector.Cohorts, "cohort", nil, "select only the nodes of this `cohort`")
	setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		return action(ctx, client, selector)
	})
	command.Args = func(_ *cobra.Command, names []string) error {
		selector.Names = names
		if len(names)+len(selector.Hosts)+len(selector.Racks)+len(selector.Cohorts) == 0 && !mayBeEmpty {
			return fmt.Errorf("%s needs a node name, --host, --rack or --cohort", command.Name())
		}
		return nil
	}
	return command
}

func printNodes(
	ctx context.Context, command *cobra.Command, client *admin.Client, selector cluster.NodeSelector, isJSON bool,
) error {
	report, err := client.ListNodes(ctx, selector)
	if err != nil {
		return err
	}
	return printReport(command, isJSON, report, display.PrintNodeReport)
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Show nodes with their state, shards and tablet replicas, and the progress of drains",
	}
	isJSON := addJSONFlag(command.Flags())
	return setNodeAction(command, true, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		return printNodes(ctx, command, client, selector, *isJSON)
	})
}

func newConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm", Short: "Accept the changed rack or cohort of nodes, which may move or convert their volumes",
	}
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		changed, narrowed, err := client.ConfirmLabels(ctx, selector)
		for _, node := range changed {
			fmt.Fprintf(command.OutOrStdout(), "Node %s now has %s, instead of rack %s and cohort %s.\n", node.Name,
				node.UnconfirmedLabels, node.Rack, node.Cohort)
		}
		printNarrowedPolicies(command.OutOrStdout(), narrowed)
		return err
	})
}

func printNarrowedPolicies(output io.Writer, narrowed map[string]erasure.Profile) {
	for cohort, profile := range narrowed {
		fmt.Fprintf(output, "New data of cohort %s is now written as %s, to keep the failure domain. "+
			"Existing data is converted to it.\n", cohort, profile)
	}
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain", Short: "Copy the shards and tablet replicas of nodes to other nodes, at full redundancy",
	}
	shouldWait := command.Flags().Bool("wait", false, "return when the nodes are empty")
	shouldCancel := command.Flags().Bool("cancel", false, "return the nodes to service")
	allowsOtherCohorts := command.Flags().Bool("allow-other-cohorts", false,
		"if a cohort becomes too small for its volumes, move them to other cohorts")
	isDryRun := command.Flags().Bool("dry-run", false,
		"print what would move and change nothing; fail if the drain would be refused")
	command.MarkFlagsMutuallyExclusive("wait", "cancel", "dry-run")
	command.MarkFlagsMutuallyExclusive("allow-other-cohorts", "cancel")
	isJSON := addJSONFlag(command.Flags())
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) (err error) {
		if *isDryRun {
			plan, err := client.PlanDrain(ctx, selector, *allowsOtherCohorts)
			if err != nil {
				return err
			}
			if !plan.IsPossible && !*isJSON {
				return plan.GetError()
			}
			return errors.Join(printReport(command, *isJSON, plan, display.PrintDrainPlan), plan.GetError())
		}
		if *shouldCancel {
			var narrowed map[string]erasure.Profile
			narrowed, err = client.CancelDrain(ctx, selector)
			printNarrowedPolicies(command.ErrOrStderr(), narrowed)
		} else {
			err = client.StartDrain(ctx, selector, *allowsOtherCohorts)
		}
		if err == nil && *shouldWait {
			err = client.WaitForDrain(ctx, selector, display.NewPendingPrinter(command.ErrOrStderr()))
		}
		if err != nil {
			return err
		}
		return printNodes(ctx, command, client, selector, *isJSON)
	})
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove", Short: "Remove drained nodes for good"}
	areDead := command.Flags().Bool("dead", false,
		"remove nodes that are down and will never return, and rebuild their shards now")
	allowsOtherCohorts := command.Flags().Bool("allow-other-cohorts", false,
		"if a cohort becomes too small for its volumes, rebuild their shards in other cohorts")
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		return printOnSuccess(command, "The nodes are removed.",
			client.RemoveNodes(ctx, selector, *areDead, *allowsOtherCohorts))
	})
}

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "safe-to-stop", Short: "Exit with 0 if the nodes can be stopped now, and otherwise give the reasons",
	}
	isJSON := addJSONFlag(command.Flags())
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		report, err := client.CheckStop(ctx, selector)
		if err != nil {
			return err
		}
		if !report.IsSafe && !*isJSON {
			return report.GetError()
		}
		return errors.Join(printReport(command, *isJSON, report, display.PrintStopReport), report.GetError())
	})
}

func newMaintenanceStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "If it is safe to stop the nodes, move writes and leaders off them, and postpone their repair",
	}
	var request nodeadmin.MaintenanceRequest
	command.Flags().DurationVar(&request.Duration, "duration", time.Hour, "time until the maintenance expires")
	command.Flags().BoolVar(&request.ShouldWait, "wait", false, "wait until it is safe, instead of failing")
	command.Flags().BoolVar(&request.IsForced, "force", false, "start even if it is not safe")
	command.MarkFlagsMutuallyExclusive("wait", "force")
	isJSON := addJSONFlag(command.Flags())
	command.PreRunE = func(*cobra.Command, []string) error {
		if request.Duration <= 0 {
			return fmt.Errorf("--duration must be positive, got %s", request.Duration)
		}
		return nil
	}
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		request.NodeSelector = selector
		report, err := client.StartMaintenance(ctx, request, display.NewPendingPrinter(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintStopReport)
	})
}

func newMaintenanceEndCommand() *cobra.Command {
	command := &cobra.Command{Use: "end", Short: "Return nodes in maintenance to service"}
	shouldWait := command.Flags().Bool("wait", false, "first wait until the nodes are up")
	return setNodeAction(command, false, func(
		ctx context.Context, client *admin.Client, selector cluster.NodeSelector,
	) error {
		return printOnSuccess(command, "The maintenance has ended.",
			client.EndMaintenance(ctx, selector, *shouldWait, display.NewPendingPrinter(command.ErrOrStderr())))
	})
}

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Return shared volumes to their cohort, and move shards until its nodes are equally full",
	}
	cohorts := command.Flags().StringSlice("cohort", nil, "`name` of a cohort to rebalance, or to stop (default all)")
	isDryRun := command.Flags().Bool("dry-run", false, "show the moves that remain, and change nothing")
	shouldWait := command.Flags().Bool("wait", false, "return when it has finished")
	shouldStop := command.Flags().Bool("stop", false, "stop the rebalance; the command without this flag resumes it")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait", "stop")
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, rebalanceTimeout, func(ctx context.Context, client *admin.Client) (err error) {
		if *shouldStop {
			err = client.StopRebalance(ctx, *cohorts)
		} else if !*isDryRun {
			err = client.StartRebalance(ctx, *cohorts)
		}
		if err == nil && *shouldWait {
			err = client.WaitForRebalance(ctx, *cohorts, display.NewPendingPrinter(command.ErrOrStderr()))
		}
		if err != nil {
			return err
		}
		report, err := client.PlanRebalance(ctx, *cohorts)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintRebalance)
	})
}
