# Balancing by small steps

On eight real machines whose hosts took up to half of their time by turns, release 0.6.0 could not hold 70% of its peak. Each move restarted every task and reshuffled the heirs, so its policy had to wait, rest and guess.
Now that a task can move at a barrier, the policy takes small steps and measures again.
