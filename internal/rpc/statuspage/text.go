package statuspage

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

// formatReference returns reference in quotes. It escapes only the characters that could break or reorder the text around it.
func formatReference(reference types.Reference) string {
	var text strings.Builder
	for _, character := range reference.String() {
		if unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			text.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			text.WriteRune(character)
		}
	}
	return `"` + text.String() + `"`
}

// describeProblem returns the text of a failed lookup.
func describeProblem(err error) string {
	if _, isUnavailable := errors.AsType[*api.UnavailableError](err); isUnavailable {
		return "This node cannot respond while it does not follow the chain. The overview gives the cause; try another node."
	}
	return err.Error()
}

// describeStaleness returns the empty string if the node follows the chain. It never waits.
func (h *handler) describeStaleness(ctx context.Context, status *api.NodeStatus) string {
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	if heightStatus, err := h.Backend.WaitForHeightStatus(canceled, status.Threshold); err == nil && heightStatus == api.HeightCurrent {
		return ""
	}
	return fmt.Sprintf("This node does not follow the chain now: its state is %s. This page may lack later transfers, so check it at another node.", status.State)
}
