# Where the time of the site run goes

## Question

Two [site runs](site-run.md) gave durations, and left the causes of their tails unknown. How far is each phase from what this hardware allows, what do the machines wait for, and why are the last ones last?
What breaks first without the cap, and under a rising client load? One machine cannot say: 3,960 nodes with these clients need about 100 cores, and it has neither 132 links with a cap each nor machines of unequal speed.
