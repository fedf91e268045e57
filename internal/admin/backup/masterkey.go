package backup

import "fmt"

// CheckMasterKeyFile fails unless the file at path opens the keys in the backup. A backup without a ring needs no file.
func (manifest *Manifest) CheckMasterKeyFile(path string) error {
	if err := manifest.ring.CheckMasterKeyFile(path); err != nil {
		return fmt.Errorf("open the backup's S3 secrets and encrypted objects: %w", err)
	}
	return nil
}
