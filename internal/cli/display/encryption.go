package display

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"restripe/internal/admin/keyadmin"
)

// PrintEncryption describes the keys of a cluster, and names each gateway that lacks its master key.
func PrintEncryption(output io.Writer, status keyadmin.EncryptionStatus) {
	if status.MasterKey == "" {
		fmt.Fprintln(
			output, "The cluster has no master key, so it serves only SSE-C and stores the S3 secrets unencrypted.")
		fmt.Fprintln(output, "To change that, run restripe encryption add-master-key.")
		return
	}
	fmt.Fprintf(output, "Master key  %s\n", status.MasterKey)
	fmt.Fprintf(output, "Keys        %s\n", strings.Join(status.KeyNames, ", "))
	defaultEncryption := cmp.Or(status.DefaultAlgorithm, "none") + " " + status.DefaultKeyName
	fmt.Fprintf(output, "Default     %s\n", strings.TrimSpace(defaultEncryption))
	var problems []string
	for _, gateway := range status.Gateways {
		if gateway.Error != "" {
			problems = append(problems, fmt.Sprintf("Gateway %s has not confirmed: %s.", gateway.Name, gateway.Error))
		} else if !slices.Contains(gateway.MasterKeys, status.MasterKey) {
			problems = append(problems, fmt.Sprintf("Gateway %s lacks the master key.", gateway.Name))
		}
	}
	fmt.Fprintf(output, "Gateways    %d of %d have the master key\n", len(status.Gateways)-len(problems),
		len(status.Gateways))
	for _, fingerprint := range status.LostMasterKeys {
		problems = append(problems, fmt.Sprintf("Earlier secrets and objects need the lost master key %s.",
			fingerprint))
	}
	for _, problem := range problems {
		fmt.Fprintln(output, problem)
	}
}
