package workload

// FindWalletPayment returns the payment that the wallet client repeats. Its sender sends nothing else.
// It scans the workload, and returns false if every account sends.
func (w *Workload) FindWalletPayment() (payment Submission, exists bool) {
	payment = Submission{Recipient: w.GetPayeeAccount(0), Amount: 1}
	isUsed := map[int]bool{payment.Recipient: true}
	for index := range w.Len() {
		// The search ends at or below w.Len()+1.
		if sender := w.GetSubmission(index).Sender; sender <= w.Len()+1 {
			isUsed[sender] = true
		}
	}
	for isUsed[payment.Sender] {
		payment.Sender++
	}
	return payment, payment.Sender < w.AccountCount
}
