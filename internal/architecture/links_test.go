package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// relativeLinkPattern captures the path and the anchor of a Markdown link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readPage(t *testing.T, pagePath string) string {
	t.Helper()
	content, err := os.ReadFile(pagePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(markdown, -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksInDocumentsResolve(t *testing.T) {
	for _, pattern := range []string{"../../*.md", "../../docs/*.md", "../../journal/*.md", "../../journal/*/*.md"} {
		pagePaths, err := filepath.Glob(pattern)
		if err != nil || len(pagePaths) == 0 {
			t.Fatalf("%s matches no file (error: %v)", pattern, err)
		}
		for _, pagePath := range pagePaths {
			for _, match := range relativeLinkPattern.FindAllStringSubmatch(readPage(t, pagePath), -1) {
				targetPath, anchor := pagePath, match[2]
				if match[1] != "" {
					targetPath = filepath.Join(filepath.Dir(pagePath), match[1])
				}
				if _, err := os.Stat(targetPath); err != nil {
					t.Errorf("%s: %v", pagePath, err)
				} else if anchor != "" && !slices.Contains(listAnchors(readPage(t, targetPath)), anchor) {
					t.Errorf("%s: %s has no heading #%s", pagePath, targetPath, anchor)
				}
			}
		}
	}
}
