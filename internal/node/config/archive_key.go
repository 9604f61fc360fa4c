package config

import (
	"github.com/pelletier/go-toml/v2"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// HasArchiveKey reports whether the file at path is readable and sets storage.archive.
func HasArchiveKey(path string) bool {
	var keys struct {
		Storage struct {
			Archive *bool `toml:"archive"`
		} `toml:"storage"`
	}
	encoded, err := fileio.ReadText(path, maxFileSize)
	return err == nil && toml.Unmarshal(encoded, &keys) == nil && keys.Storage.Archive != nil
}
