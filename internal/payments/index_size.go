package payments

import (
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// MeasureIndexFiles returns the size on disk of the indexes that a pruning node keeps. It may precede Start.
func (s *Service) MeasureIndexFiles() int64 {
	return storage.MeasureDirectory(s.config.FS, filepath.Join(s.config.Directory, "transfers")) + s.sealStore.GetDiskUsage() + s.outcomeStore.GetDiskUsage()
}
