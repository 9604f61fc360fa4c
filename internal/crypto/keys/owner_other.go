//go:build !unix

package keys

import "io/fs"

func getOwnerID(fs.FileInfo) int { return -1 }
