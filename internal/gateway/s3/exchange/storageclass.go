package exchange

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
)

// A storage class is a label. It is stored and returned, and changes nothing else.

// standardClass is stored as the empty class.
const standardClass = "STANDARD"

var (
	StorageClasses = []string{
		standardClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR",
	}
	// archiveClasses are refused, because clients skip an object with such a label until it has been restored.
	archiveClasses = []string{"GLACIER", "DEEP_ARCHIVE"}
)

func ParseStorageClass(header http.Header) (string, error) {
	switch class := strings.ToUpper(strings.Join(header.Values(StorageClassHeader), ",")); {
	case class == "" || class == standardClass:
		return "", nil
	case slices.Contains(StorageClasses, class):
		return class, nil
	case slices.Contains(archiveClasses, class):
		return "", apierror.NotImplemented.Errorf(
			"value %q of header %s is not implemented; the implemented values are %q",
			class,
			StorageClassHeader,
			StorageClasses,
		)
	default:
		return "", apierror.InvalidStorageClass.Errorf("storage class %q is not one of %q", class, StorageClasses)
	}
}

func FormatStorageClass(stored string) string { return cmp.Or(stored, standardClass) }

// IsLabelledStorageClass reports whether an object keeps class, and reads return it.
func IsLabelledStorageClass(class string) bool {
	return class != standardClass && slices.Contains(StorageClasses, class)
}
