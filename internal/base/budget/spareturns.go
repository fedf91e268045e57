package budget

import "context"

// WaitForScanTurns is WaitForScanTurn for work that can use up to maxCount turns in one commit. It waits only for the
// first, and returns 1 if ctx has no budget.
func WaitForScanTurns(ctx context.Context, maxCount int) (turnCount int, err error) {
	if err := WaitForScanTurn(ctx); err != nil {
		return 0, err
	}
	if budget, exists := ctx.Value(controlBudgetKey{}).(*ControlBudget); exists {
		return 1 + budget.takeSpareTurns(maxCount-1), nil
	}
	return 1, nil
}

// takeSpareTurns takes up to maxCount turns that are available now. It takes none while the process has clients, whose
// calls would wait for the larger commit.
func (budget *ControlBudget) takeSpareTurns(maxCount int) (turnCount int) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	for ; turnCount < maxCount && budget.raftLimit.hasTurn() && !budget.clients.hasClients(); turnCount++ {
		budget.raftLimit.takeTurn()
	}
	return turnCount
}
