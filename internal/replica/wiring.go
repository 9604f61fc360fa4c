package replica

import (
	"fmt"
	"reflect"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
)

// validateFields refuses a nil part, so that a node, the simulator and tests run the same code paths.
func (c *Config) validateFields() error {
	_, isValidator := c.Network.Validators.FindIndex(c.PublicKey)
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		kind := value.Kind()
		if (kind == reflect.Interface || kind == reflect.Func || kind == reflect.Pointer) && value.IsNil() && (field.Name != "Signer" || isValidator) {
			return fmt.Errorf("replica.Config.%s is nil", field.Name)
		}
	}
	if latest := c.Epochs.GetNetwork().Epoch; c.Network.Epoch != latest {
		return fmt.Errorf("replica.Config.Network is epoch %d, expected the latest, %d", c.Network.Epoch, latest)
	}
	if c.Threshold < 1 || c.Threshold > chain.MaxThreshold {
		return fmt.Errorf("threshold is %d, expected 1 to %d", c.Threshold, chain.MaxThreshold)
	}
	return c.Timing.Validate()
}

// NewCatchUpServer returns the server for the replica's store. It may run on another goroutine.
func (r *Replica) NewCatchUpServer() *catchup.Server {
	return catchup.NewServer(catchup.ServerConfig{
		Store: r.config.Store, Executor: r.config.Application, Transport: r.config.Transport, Scheduler: r.scheduler,
		GetReadBarrier: r.getServedBarrier, IsInService: r.reads.isInService.Load, CheckFlood: r.checkFlood,
	})
}

// InlineWorker runs each job on the replica's goroutine.
type InlineWorker struct{}

// NewInlineWorker is a Config.NewWorker.
func NewInlineWorker() Worker { return InlineWorker{} }

// Start implements Worker.
func (InlineWorker) Start(work func()) (hasReturned bool) {
	work()
	return true
}

// TryFinish implements Worker.
func (InlineWorker) TryFinish() bool { return true }

// Finish implements Worker.
func (InlineWorker) Finish() {}

// RunWorkInline is a Config.QueueObserverWork without a queue.
func RunWorkInline(_ int, work func()) { work() }

// NoProfiler times nothing.
type NoProfiler struct{}

// Begin implements Profiler.
func (NoProfiler) Begin() time.Duration { return 0 }

// End implements Profiler.
func (NoProfiler) End(Stage, time.Duration) {}

// Mark implements Profiler.
func (NoProfiler) Mark(Milestone, chain.Era, chain.Round, int) {}

// NoListener ignores all events.
type NoListener struct{}

// OnFinality implements Listener.
func (NoListener) OnFinality(*chain.FinalHeights) {}

// OnContinuity implements Listener.
func (NoListener) OnContinuity(Continuity) {}

// OnCertificate implements Listener.
func (NoListener) OnCertificate(*chain.Certificate) {}

// OnSummitProof implements Listener.
func (NoListener) OnSummitProof(*chain.SummitProof) {}

// OnEarlyProof implements Listener.
func (NoListener) OnEarlyProof(*chain.SummitProof, bool) {}

// OnSpeculation implements Listener.
func (NoListener) OnSpeculation(*chain.Block, application.Payload) {}

// OnEvidence implements Listener.
func (NoListener) OnEvidence(*chain.Evidence) {}

// OnState implements Listener.
func (NoListener) OnState(State) {}
