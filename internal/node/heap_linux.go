package node

import "golang.org/x/sys/unix"

// adviseHugePages asks for transparent huge pages in memory. The kernel may refuse.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
