package migrate

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// The first two releases wrote segments without markers. The repair of the second could take a forged block out of
// a payload, and later releases could copy that block to a segment with markers. So in a home that either has run on,
// every segment becomes an unproven file, from which the store takes only what a certificate or the hash chain proves.
// Two kinds of segment are exempt up to their first damage, because no repair can have written them:
//
//  1. Every segment of a home on which only the first release has run.
//  2. An active segment with a certified block. A repair writes only sealed segments. A replay can copy a block from
//     those, but only to the start of an active segment. A successor does not prove it: the block can be a final,
//     void one, whose forged commit has made the replay omit the signature check.
//
// Each step leaves the evidence for these cases unchanged until the last one, so a repetition decides the same.
const (
	// Releases from the third on have recorded their verification of unmarked segments in files with verificationPrefix.
	verificationPrefix = "version1-"
	// startedVerificationName is empty if the third release was interrupted after it had sealed the active segment.
	startedVerificationName = verificationPrefix + "verifying"
	// replacedHeightsName exists while an index may describe blocks that were replaced.
	replacedHeightsName = "replaced-heights"
	// certificateName is created by the first start of any release but the first, before that converts the log.
	certificateName = "certificate"
	// firstReleaseLogName exists in the data directory if a command has converted or deleted a log of the first release.
	firstReleaseLogName = "first-version-log"
	// archiveMarkerName marks the data directory of an archive. The first releases did not write it, so only their account index shows that.
	archiveMarkerName = "archive"
)

var indexNames = []string{"transfers", "nonces", "accounts", "seals", "outcomes"}

func (h *Home) buildStoreConfig() blockstore.Config {
	return blockstore.Config{FS: h.FS, Directory: h.getPath(blocksDirectory), Network: h.Network, Logger: h.Logger}
}

// migrateBlocks converts version 1 to version 2, in which every block of a segment is authentic.
func (h *Home) migrateBlocks() error {
	files, err := blockstore.OpenFiles(h.buildStoreConfig())
	if err != nil {
		return err
	}
	segments, err := files.ListSegments()
	if err != nil {
		return err
	}
	// From here on, every earlier release refuses the home.
	if err := files.RaiseCheckpointVersion(); err != nil {
		return err
	}
	names, err := h.listFiles(blocksDirectory)
	if err != nil {
		return err
	}
	verificationNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, verificationPrefix) })
	// Without segments, nothing shows which releases have written the indexes.
	if slices.Contains(names, replacedHeightsName) || len(segments) == 0 {
		if err := h.removeIndexes(); err != nil {
			return err
		}
	}
	if len(verificationNames) != 0 || slices.ContainsFunc(segments, func(next blockstore.SegmentFile) bool { return next.IsUnmarked }) {
		h.Logger.Info("migrating the block files of an earlier release; the next step reads them all once", "file_count", len(segments))
		isFirstRelease, err := h.isOfFirstRelease(segments, names, verificationNames)
		if err != nil {
			return err
		}
		if err := h.convertSegments(files, segments, isFirstRelease); err != nil {
			return err
		}
	}
	if err := h.removeFiles(blocksDirectory, append(verificationNames, replacedHeightsName)...); err != nil {
		return err
	}
	return h.removeFiles("", firstReleaseLogName)
}

// isOfFirstRelease reports whether no release that repairs segments has opened the store, whose files are names.
func (h *Home) isOfFirstRelease(segments []blockstore.SegmentFile, names, verificationNames []string) (bool, error) {
	dataNames, err := h.listFiles()
	hasFirstReleaseLog := slices.Contains(dataNames, firstReleaseLogName) || wal.HasSingleFileVersion(h.FS, h.getPath(signingDirectory))
	if err != nil || !hasFirstReleaseLog || slices.Contains(names, certificateName) ||
		slices.ContainsFunc(segments, func(next blockstore.SegmentFile) bool { return next.IsInRepair }) {
		return false, err
	}
	// The first release always has an active segment. An interrupted first start of the second one seals it if it repairs it.
	if slices.ContainsFunc(segments, func(next blockstore.SegmentFile) bool { return next.IsActive }) && len(verificationNames) == 0 {
		return true, nil
	}
	if !slices.Equal(verificationNames, []string{startedVerificationName}) {
		return false, nil
	}
	content, err := storage.ReadFile(h.FS, h.getPath(blocksDirectory, startedVerificationName))
	return len(content) == 0, err
}

// convertSegments adds markers to the authentic ones of segments, and sets the others aside.
func (h *Home) convertSegments(files *blockstore.Files, segments []blockstore.SegmentFile, isFirstRelease bool) error {
	var authentic, doubtful []blockstore.SegmentFile
	var doubtfulHeight chain.Height
	for _, next := range segments {
		isAuthentic := isFirstRelease
		if !isAuthentic && next.IsActive && !next.IsInRepair {
			hasCertifiedBlock, err := files.HasCertifiedBlock(next)
			if err != nil {
				return err
			}
			isAuthentic = hasCertifiedBlock
		}
		if !isAuthentic {
			doubtful, doubtfulHeight = append(doubtful, next), max(doubtfulHeight, next.First, next.Last)
		} else if !next.HasMarkers {
			authentic = append(authentic, next)
		}
	}
	if !isFirstRelease {
		// The indexes may describe forged blocks, and the ledger may have executed one.
		if err := errors.Join(h.removeIndexes(), files.DistrustState(doubtfulHeight)); err != nil {
			return err
		}
		if err := files.SetAside(doubtful...); err != nil {
			return err
		}
	}
	for _, next := range authentic {
		if err := h.CheckCanceled(); err != nil {
			return err
		}
		if err := files.AddMarkers(next); err != nil {
			return err
		}
	}
	return nil
}

// removeIndexes removes files that the node rebuilds from its blocks.
func (h *Home) removeIndexes() error {
	accountFiles, err := h.listFiles(indexDirectory, "accounts")
	if len(accountFiles) != 0 {
		err = storage.WriteFile(h.FS, h.getPath(archiveMarkerName), nil)
	}
	if err != nil {
		return err
	}
	for _, name := range indexNames {
		if err := storage.RemoveFiles(h.FS, h.getPath(indexDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
