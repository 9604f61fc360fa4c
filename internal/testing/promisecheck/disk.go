//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

type diskKind int

const (
	diskDirectory diskKind = iota
	// diskTmpfs is a small tmpfs that fillDisk can exhaust.
	diskTmpfs
	// diskImage is an ext4 image on a loop device, whose unsynced writes cutPower discards.
	diskImage
)

func (n *Node) getImagePath() string { return n.mountPoint + ".image" }

// mountImage sets a long commit interval, so that only the node's syncs commit the journal.
func (n *Node) mountImage() {
	runCommand("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", n.getImagePath(), n.mountPoint)
}

func (n *Node) createDisk() {
	requireSuccess(os.MkdirAll(n.mountPoint, 0o700))
	switch n.cluster.workload.disk {
	case diskTmpfs:
		runCommand("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", n.mountPoint)
	case diskImage:
		runCommand("mkfs.ext4", "-q", "-b", "4096", n.getImagePath(), "192M")
		n.mountImage()
	}
}

func (c *Cluster) removeDisks() {
	if c.workload.disk != diskDirectory {
		for _, node := range c.nodes {
			runCommand("umount", node.mountPoint)
		}
	}
	requireSuccess(os.RemoveAll(c.getPath("disks")))
}

// cutPower kills the nodes and replaces each image by a copy taken before the unmount flushes the page cache.
func cutPower(nodes ...*Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		runCommand("cp", "--sparse=always", node.getImagePath(), node.getImagePath()+".copy")
	}
	for _, node := range nodes {
		sizeBefore := node.sumFileSizes()
		runCommand("umount", node.mountPoint)
		requireSuccess(os.Rename(node.getImagePath()+".copy", node.getImagePath()))
		node.mountImage()
		node.cluster.recordFault(node.index, "power_loss", fmt.Sprintf("discarded %d unsynced bytes", sizeBefore-node.sumFileSizes()))
	}
}

type dataFile struct {
	path string
	size int64
}

// listFiles returns the non-empty files under data/subdirectory.
func (n *Node) listFiles(subdirectory string) (files []dataFile) {
	// Errors are skipped, because a running node deletes files concurrently.
	_ = filepath.Walk(filepath.Join(n.home, "data", subdirectory), func(path string, information fs.FileInfo, err error) error {
		if err == nil && information.Mode().IsRegular() && information.Size() > 0 {
			files = append(files, dataFile{path, information.Size()})
		}
		return nil
	})
	return files
}

func (n *Node) sumFileSizes() (byteCount int64) {
	for _, file := range n.listFiles("") {
		byteCount += file.size
	}
	return byteCount
}

// fillDisk leaves freeBytes on the node's tmpfs.
func (n *Node) fillDisk(freeBytes int64) {
	if n.cluster.workload.disk != diskTmpfs {
		requireSuccess(fmt.Errorf("workload %s calls fillDisk without diskTmpfs", n.cluster.workload.name))
	}
	n.mayExit.Store(true)
	var statistics syscall.Statfs_t
	requireSuccess(syscall.Statfs(n.mountPoint, &statistics))
	err := os.WriteFile(filepath.Join(n.mountPoint, "padding"), make([]byte, max(int64(statistics.Bavail)*statistics.Bsize-freeBytes, 0)), 0o600)
	if !errors.Is(err, syscall.ENOSPC) {
		requireSuccess(err)
	}
	n.cluster.recordFault(n.index, "fill_disk", fmt.Sprintf("%d bytes free", freeBytes))
}

func (n *Node) freeDisk() {
	requireSuccess(os.Remove(filepath.Join(n.mountPoint, "padding")))
	n.cluster.recordFault(n.index, "free_disk", "")
}

// wipeNodes follows "Home lost" in docs/operations.md.
func wipeNodes(nodes ...*Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		requireSuccess(os.RemoveAll(node.home))
		node.initializeHome("--recover")
		node.cluster.recordFault(node.index, actionDataLoss, "deleted the home, ran init --recover")
	}
}

// backUpNodes copies each home while its process is suspended, like a disk snapshot.
func backUpNodes(nodes ...*Node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	time.Sleep(100 * time.Millisecond)
	for _, node := range nodes {
		requireSuccess(os.RemoveAll(node.mountPoint + ".backup"))
		runCommand("cp", "-a", node.home, node.mountPoint+".backup")
		node.cluster.recordFault(node.index, "backup", "")
	}
	signalNodes(syscall.SIGCONT, nodes...)
}

func restoreNodes(discardsSigningState bool, nodes ...*Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		requireSuccess(os.RemoveAll(node.home))
		runCommand("cp", "-a", node.mountPoint+".backup", node.home)
		if discardsSigningState {
			runCommand(node.cluster.options.binary, "discard-signing-state", "--home", node.home)
		}
		node.cluster.recordFault(node.index, actionDataLoss, fmt.Sprintf("restored the backup, discard-signing-state=%t", discardsSigningState))
	}
}

func (n *Node) removeData(subdirectory string) {
	requireSuccess(os.RemoveAll(filepath.Join(n.home, "data", subdirectory)))
	n.cluster.recordFault(n.index, actionDataLoss, "deleted data/"+subdirectory)
}

func (n *Node) flipBit(file dataFile, offset int64, bitIndex int) {
	handle, err := os.OpenFile(file.path, os.O_RDWR, 0)
	requireSuccess(err)
	defer handle.Close()
	content := make([]byte, 1)
	_, err = handle.ReadAt(content, offset)
	requireSuccess(err)
	content[0] ^= 1 << bitIndex
	n.mayExit.Store(true)
	_, err = handle.WriteAt(content, offset)
	requireSuccess(err)
	n.cluster.recordFault(n.index, actionDataLoss, fmt.Sprintf("flipped bit %d at offset %d of %s (%d bytes)", bitIndex, offset, file.path[len(n.home)+1:], file.size))
}

func (n *Node) truncateFile(file dataFile, size int64) {
	n.mayExit.Store(true)
	requireSuccess(os.Truncate(file.path, size))
	n.cluster.recordFault(n.index, actionDataLoss, fmt.Sprintf("truncated %s from %d to %d bytes", file.path[len(n.home)+1:], file.size, size))
}

// corruptData applies one random fault to one file under data/subdirectory, or deletes that directory.
func (n *Node) corruptData(subdirectory string) {
	random, files := n.cluster.random, n.listFiles(subdirectory)
	if len(files) == 0 {
		return
	}
	file := chooseValue(random, files...)
	offset := chooseValue(random, random.Int64N(file.size), random.Int64N(file.size), random.Int64N(min(file.size, 64)), file.size-1-random.Int64N(min(file.size, 2048)))
	switch random.IntN(8) {
	case 0:
		n.removeData(subdirectory)
	case 1:
		n.mayExit.Store(true)
		requireSuccess(os.Remove(file.path))
		n.cluster.recordFault(n.index, actionDataLoss, "deleted "+file.path[len(n.home)+1:])
	case 2, 3, 4:
		n.truncateFile(file, offset)
	default:
		n.flipBit(file, offset, random.IntN(8))
	}
}

var dataDirectoryPattern = regexp.MustCompile(`data/(signing|blocks|ledger|index)`)

// startWithRepair starts the nodes. If one exits, it deletes the directory that the error names, as docs/operations.md instructs.
func startWithRepair(nodes ...*Node) {
	startTime := nodes[0].cluster.getTime()
	startNodes(nodes...)
	for _, node := range nodes {
		for range 3 {
			waitUntil(3*time.Second, func() bool {
				read := node.lastStatus.Load()
				return !node.isRunning() || (read.Start > startTime && read.Status.State != "catching_up")
			})
			if node.isRunning() {
				break
			}
			match := dataDirectoryPattern.FindStringSubmatch(node.readLastLogLine())
			if match == nil {
				node.cluster.recordFault(node.index, actionUnexpectedExit, "the error names no data directory: "+node.readLastLogLine())
				node.removeData("blocks")
				node.removeData("ledger")
			} else {
				node.removeData(match[1])
			}
			startNodes(node)
		}
		node.mayExit.Store(false)
	}
}
