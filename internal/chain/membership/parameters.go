package membership

import (
	"fmt"
	"math"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// mutableParameter is a parameter that a change can set.
type mutableParameter struct {
	name    string
	maximum uint64
	get     func(*chain.Parameters) uint64
	set     func(*chain.Parameters, uint64)
}

func defineParameter[Value ~uint32 | ~uint64](name string, getField func(*chain.Parameters) *Value) mutableParameter {
	return mutableParameter{
		name: name, maximum: min(uint64(^Value(0)), math.MaxInt64),
		get: func(parameters *chain.Parameters) uint64 { return uint64(*getField(parameters)) },
		set: func(parameters *chain.Parameters, value uint64) { *getField(parameters) = Value(value) },
	}
}

// mutableParameters are in the order of their values in a transition. The churn limit and the trust
// period are not among them, because they bound what stolen governance keys can do.
var mutableParameters = []mutableParameter{
	defineParameter("transfer_fee", func(p *chain.Parameters) *uint64 { return &p.TransferFee }),
	defineParameter("minimum_balance", func(p *chain.Parameters) *uint64 { return &p.MinimumBalance }),
	defineParameter("max_payload_bytes", func(p *chain.Parameters) *uint32 { return &p.MaxPayloadBytes }),
	defineParameter("era_rounds", func(p *chain.Parameters) *chain.Round { return &p.EraRounds }),
}

// ListMutableParameters returns the names that a SetParameter action accepts.
func ListMutableParameters() (names []string) {
	for _, parameter := range mutableParameters {
		names = append(names, parameter.name)
	}
	return names
}

func setParameter(parameters *chain.Parameters, name string, value uint64) error {
	for _, parameter := range mutableParameters {
		if parameter.name != name {
			continue
		}
		if err := checkMaximum(value, parameter.maximum); err != nil {
			return fmt.Errorf("parameter %s: %w", name, err)
		}
		parameter.set(parameters, value)
		return parameters.Validate()
	}
	return fmt.Errorf("parameter %q cannot be changed, expected one of %s", name, strings.Join(ListMutableParameters(), ", "))
}
