package quota

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPaymentStepsThatWaitTogetherAreChargedForTheProcessorsOnly(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const stepCount, waitTime = 8, 840 * time.Microsecond
		scheduler, tasks := NewScheduler(50, 2), make([]*Task, stepCount)
		var client Client
		for index := range tasks {
			tasks[index] = scheduler.NewTask(t.Context(), client, ClassPayment)
			if err := tasks[index].BeginStep(); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(waitTime)
		var expected time.Duration
		for index, task := range tasks {
			task.EndStep()
			expected += waitTime * 2 / time.Duration(max(2, stepCount-index))
		}
		if charged := scheduler.GetStats(ClassPayment).ChargedTime; charged != expected {
			t.Errorf("%d steps of %v were charged %v, expected %v", stepCount, waitTime, charged, expected)
		}
	})
}

func TestStepIsNotChargedForAnExcludedWait(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const stepTime, waitTime = 10 * time.Millisecond, 7 * time.Millisecond
		scheduler := NewScheduler(50, 2)
		task := scheduler.NewTask(t.Context(), Client{}, ClassPayment)
		task.ExcludeWait(time.Hour)
		if err := task.BeginStep(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(stepTime)
		task.ExcludeWait(waitTime)
		task.EndStep()
		if charged := scheduler.GetStats(ClassPayment).ChargedTime; charged != stepTime-waitTime {
			t.Errorf("the step was charged %v, expected %v", charged, stepTime-waitTime)
		}
	})
}
