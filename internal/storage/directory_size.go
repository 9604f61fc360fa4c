package storage

import "path/filepath"

// MeasureDirectory returns the total size of the files in directory. It omits the files that it
// cannot open, whose owner reports the error.
func MeasureDirectory(fileSystem FS, directory string) (totalBytes int64) {
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		if file, err := fileSystem.Open(filepath.Join(directory, name)); err == nil {
			size, _ := file.GetSize()
			totalBytes += size
			_ = file.Close()
		}
	}
	return totalBytes
}
