package runner

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/checker"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const recordPattern = "host-*.record"

// CheckLocalRun is CheckRecords for the run on one machine that options describe.
// It ignores the subdirectories of the output directory, which may hold other runs.
func CheckLocalRun(options Options) error {
	names, _ := fs.Glob(os.DirFS(options.OutputDirectory), recordPattern) // The pattern is well-formed.
	paths := []string{filepath.Join(options.OutputDirectory, definitionFileName)}
	for _, name := range names {
		paths = append(paths, filepath.Join(options.OutputDirectory, name))
	}
	return CheckRecords(paths, options.CacheDirectory, options.OutputDirectory, options.Progress)
}

// CheckRecords merges the records in or below directories, saves the report in
// outputDirectory and prints its summary. It returns an error if the report has violations.
func CheckRecords(directories []string, cacheDirectory, outputDirectory string, summary io.Writer) error {
	run, hosts, err := loadRun(directories, cacheDirectory)
	if err != nil {
		return err
	}
	result := checker.Check(run, hosts)
	result.WriteSummary(summary)
	if err := result.Save(outputDirectory); err != nil {
		return err
	}
	if count := len(result.Violations); count > 0 {
		return fmt.Errorf("the report in %s lists %d violations", outputDirectory, count)
	}
	return nil
}

// loadRun returns the run and the records in or below directories.
func loadRun(directories []string, cacheDirectory string) (*record.Run, []*record.Host, error) {
	definition, err := findDefinition(directories)
	if err != nil {
		return nil, nil, err
	}
	plan, err := definition.BuildPlan()
	if err != nil {
		return nil, nil, err
	}
	addresses := layout{definition, plan}
	if err := addresses.validateLayout(); err != nil {
		return nil, nil, err
	}
	accounts, err := PrepareAccounts(plan, cacheDirectory)
	if err != nil {
		return nil, nil, err
	}
	run, _, err := addresses.buildRun(accounts)
	if err != nil {
		return nil, nil, err
	}
	hosts, err := record.LoadAll(directories...)
	return run, hosts, err
}
