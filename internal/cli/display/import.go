package display

import (
	"fmt"
	"io"
	"time"

	"restripe/internal/admin/importer"
)

func formatImportCounts(report importer.Report) string {
	return fmt.Sprintf(
		"Versions: %d copied (%s), %d already present, %d compared, %d only in the target. Failed keys: %d.",
		report.CopiedVersionCount,
		FormatBytes(report.CopiedBytes),
		report.PresentVersionCount,
		report.ComparedVersionCount,
		report.ExtraVersionCount,
		report.FailedKeyCount,
	)
}

// FormatImportProgress returns one line.
func FormatImportProgress(report importer.Report, elapsed time.Duration) string {
	bytesPerSecond := int64(float64(report.CopiedBytes) / elapsed.Seconds())
	return fmt.Sprintf("%s %s/s, at key %q", formatImportCounts(report), FormatBytes(bytesPerSecond), report.ListedKey)
}

// FormatImportFailure returns one line.
func FormatImportFailure(failure importer.Failure) string {
	return fmt.Sprintf("%q: %s", failure.Key, failure.Reason)
}

// PrintBucketImport prints the result of an import that has visited every key.
func PrintBucketImport(output io.Writer, report importer.Report) {
	for _, failure := range report.Failures {
		fmt.Fprintln(output, FormatImportFailure(failure))
	}
	for _, difference := range report.SettingDifferences {
		fmt.Fprintln(output, "Bucket:", difference)
	}
	fmt.Fprintln(output, formatImportCounts(report))
}
