package statuspage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// maxRowCount limits the validators in the picture. Above maxDenseRowCount,
	// only the citations from and to proposals are drawn.
	maxRowCount      = 24
	maxDenseRowCount = 7

	// Lengths are in pixels.
	labelWidth   = 130
	headerHeight = 28
	rowHeight    = 30
	phaseWidth   = 32
	roundWidth   = 3 * phaseWidth
	forkOffset   = 9
)

// picture is the DAG with one row per validator and one column per round.
type picture struct {
	Width, Height, RoundWidth, LabelWidth int
	// OmittedCount is the number of validators without a row.
	OmittedCount int
	Rows, Rounds []label
	Units        []unitMark
	// ChainPath joins the units of each creator, and CitationPath has the other edges. Both are SVG path data.
	ChainPath, CitationPath string
}

type point struct{ X, Y int }

type label struct {
	point
	Text, Class string
}

type unitMark struct {
	point
	consensus.UnitView
}

// citation identifies a unit on a validator's first chain.
type citation struct {
	creator chain.ValidatorIndex
	entry   dag.Entry
}

// layOutPicture takes the validators by index.
func layOutPicture(validators []validatorRow, units []consensus.UnitView) picture {
	if len(units) == 0 {
		return picture{}
	}
	shown := selectValidators(validators, units)
	result := picture{
		Height:     headerHeight + len(shown)*rowHeight,
		RoundWidth: roundWidth, LabelWidth: labelWidth, OmittedCount: len(validators) - len(shown),
	}
	rowCenters := map[chain.ValidatorIndex]int{}
	for row, index := range shown {
		rowCenters[index] = headerHeight + row*rowHeight + rowHeight/2
		class := string(validators[index].State)
		if validators[index].IsSelf {
			class += " self"
		}
		result.Rows = append(result.Rows, label{point{Y: rowCenters[index]}, validators[index].Name, class})
	}
	lastRound := int(slices.MaxFunc(units, func(first, second consensus.UnitView) int { return cmp.Compare(first.Round, second.Round) }).Round)
	firstRound := max(0, lastRound-RoundCount+1)
	result.Width = (lastRound - firstRound + 1) * roundWidth
	for round := firstRound; round <= lastRound; round++ {
		result.Rounds = append(result.Rounds, label{point{X: (round - firstRound) * roundWidth}, fmt.Sprint("round ", round), [...]string{"even", "odd"}[round%2]})
	}
	for _, unit := range units {
		y, isShown := rowCenters[unit.Creator]
		if !isShown || int(unit.Round) < firstRound {
			continue
		}
		if unit.IsFork {
			y += forkOffset
		}
		x := (int(unit.Round)-firstRound)*roundWidth + int(unit.Phase)*phaseWidth + phaseWidth/2
		result.Units = append(result.Units, unitMark{point{x, y}, unit})
	}
	result.ChainPath, result.CitationPath = drawEdges(result.Units, shown)
	return result
}

// selectValidators returns at most maxRowCount indexes in ascending order. It
// prefers this node and the creators of proposals, then the validators that are not live.
func selectValidators(validators []validatorRow, units []consensus.UnitView) []chain.ValidatorIndex {
	selected := map[chain.ValidatorIndex]bool{}
	selectValidator := func(index chain.ValidatorIndex) {
		if len(selected) < maxRowCount {
			selected[index] = true
		}
	}
	if index := slices.IndexFunc(validators, func(row validatorRow) bool { return row.IsSelf }); index >= 0 {
		selectValidator(chain.ValidatorIndex(index))
	}
	for _, unit := range units {
		if unit.Phase == chain.PhaseProposal {
			selectValidator(unit.Creator)
		}
	}
	for index, validator := range validators {
		if validator.State != stateLive && len(selected) < 2*maxRowCount/3 {
			selectValidator(chain.ValidatorIndex(index))
		}
	}
	for index := range validators {
		selectValidator(chain.ValidatorIndex(index))
	}
	return slices.Sorted(maps.Keys(selected))
}

// drawEdges omits each citation that the creator's previous unit has too.
func drawEdges(marks []unitMark, shown []chain.ValidatorIndex) (chainPath, citationPath string) {
	byCitation := map[citation]*unitMark{}
	for index := range marks {
		if mark := &marks[index]; !mark.IsFork {
			byCitation[citation{mark.Creator, dag.Entry(mark.Sequence + 1)}] = mark
		}
	}
	var chains, citations strings.Builder
	for _, mark := range marks {
		previous := byCitation[citation{mark.Creator, dag.Entry(mark.Sequence)}]
		if previous != nil {
			fmt.Fprintf(&chains, "M%d %dL%d %d", previous.X, previous.Y, mark.X, mark.Y)
		}
		for _, creator := range shown {
			entry := mark.Citations[creator]
			cited := byCitation[citation{creator, entry}]
			if cited == nil || creator == mark.Creator || (previous != nil && previous.Citations[creator] == entry) {
				continue
			}
			if len(shown) <= maxDenseRowCount || mark.Phase == chain.PhaseProposal || cited.Phase == chain.PhaseProposal {
				fmt.Fprintf(&citations, "M%d %dL%d %d", cited.X, cited.Y, mark.X, mark.Y)
			}
		}
	}
	return chains.String(), citations.String()
}
