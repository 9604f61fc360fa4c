package transport

import (
	"math"
	"testing"
	"time"
)

func TestLossRateFollowsTheGapsAndExpires(t *testing.T) {
	var meter LossMeter
	for index := range 1000 {
		meter.RecordDatagram(time.Second, index%10 == 5)
	}
	if rate := meter.GetRate(lossLifetime); math.Abs(rate-0.1) > 0.01 {
		t.Errorf("the rate is %f, expected 0.1", rate)
	}
	expiryTime := time.Second + lossLifetime
	if rate := meter.GetRate(expiryTime); rate != 0 {
		t.Errorf("the rate is %f after lossLifetime, expected 0", rate)
	}
	if meter.RecordDatagram(expiryTime, true); meter.GetRate(expiryTime) != 1.0/lossSmoothing {
		t.Errorf("the rate is %f after one new gap, expected %f", meter.GetRate(expiryTime), 1.0/lossSmoothing)
	}
}
