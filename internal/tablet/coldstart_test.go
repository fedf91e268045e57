package tablet

import "time"

func getShortRepairDelay() time.Duration { return 2 * time.Second }
