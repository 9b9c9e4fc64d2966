# Where the time goes on the whole fleet

## The questions

The fleet has never run on 1,000 machines of one core. Relays are being built for its busiest databases, and one machine can't tell what else would then stand in the way.

1. With no skew, so that no owner is the limit, what do the machines spend 80,000 transactions a second on, and in which stages do requests wait?
2. What gives way first at 160,000 and 240,000 a second?
3. With the real skew, how far does a one-core owner get, and what does its core do?
4. Which machines end the start, the load and the check last, and why?

The timetable is 11 minutes to start the machines, 2 to copy the build, 3 to become healthy, 5 to load, 8 for four runs, 3 to check and 2 to gather.
