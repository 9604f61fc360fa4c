package workload

import "slices"

// FindWalletPayment returns the payment that the wallet client repeats. Its sender sends nothing else.
// It scans the workload, and returns false if every account sends.
func (w *Workload) FindWalletPayment() (payment Submission, exists bool) {
	payment = Submission{Recipient: w.GetPayeeAccount(0), Amount: 1}
	isUsed := make([]bool, w.AccountCount)
	isUsed[payment.Recipient] = true
	for index := range w.Len() {
		isUsed[w.GetSubmission(index).Sender] = true
	}
	payment.Sender = slices.Index(isUsed, false)
	return payment, payment.Sender >= 0
}
