package home

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"

	"github.com/bulrush-network/bulrush/internal/migrate"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// NewMigration returns the migration of the data directory, which must run before a store or the log is opened.
func (h *Home) NewMigration(ctx context.Context, logger *slog.Logger) *migrate.Home {
	return &migrate.Home{FS: storage.OSFS{}, DataDirectory: h.GetPath(DataDirectory), Network: h.Network, Logger: logger, CheckCanceled: ctx.Err}
}

// migrateStartedHome precedes a change of the log, whose format tells the migration which releases have run.
// It does nothing in a home without blocks, which may not have its final owner yet.
func (h *Home) migrateStartedHome() error {
	if _, err := os.Stat(h.GetPath(BlocksDirectory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	migration := h.NewMigration(context.Background(), slog.New(slog.DiscardHandler))
	if isDue, err := migration.IsDue(); !isDue {
		return err
	}
	if err := CheckOwner(h.Directory, os.Geteuid()); err != nil {
		return err
	}
	return migration.Run()
}
