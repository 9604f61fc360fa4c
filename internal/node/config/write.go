package config

import (
	_ "embed"
	"fmt"
	"io"
	"strings"
	"text/template"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

//go:embed config.toml.tmpl
var templateText string

var fileTemplate = template.Must(template.New("config").Funcs(template.FuncMap{
	"quote": quoteTOML, "formatTuning": formatTuning, "getDefault": GetDefault,
}).Parse(templateText))

// formatTuning comments out a key that has its default, so that the file follows the defaults of later releases.
func formatTuning(key string, value, defaultValue any) string {
	line := key + " = " + quoteTOML(value)
	if value == defaultValue {
		return "#" + line
	}
	return line
}

// quoteTOML returns value as a TOML basic string.
func quoteTOML(value any) string {
	var quoted strings.Builder
	for _, character := range fmt.Sprint(value) {
		if character < ' ' || character == 0x7f || character == '"' || character == '\\' {
			fmt.Fprintf(&quoted, `\u%04X`, character)
		} else {
			quoted.WriteRune(character)
		}
	}
	return `"` + quoted.String() + `"`
}

// Save validates the configuration and writes it, with a comment on every key, to path.
func (c *Config) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	return fileio.WriteAtomically(path, c.WriteTOML)
}

// WriteTOML writes every key with its comment.
func (c *Config) WriteTOML(writer io.Writer) error { return fileTemplate.Execute(writer, c) }
