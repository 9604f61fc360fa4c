# Recovery at full size

## The questions

One machine runs about 90 validators validly, so only many machines can answer these:

1. How long after a real partition, and after a power loss that drops unsynced writes, does the first result arrive at 300 validators?
2. Do 51 returning validators vote within 30 s, and within 90 s with 10 million accounts over four sites?
3. Does the network drain a burst of twice the required rate?
4. Which simulated attacks at 300 validators resume late?
5. Does a network of 1,000 validators recover from an attack that begins before they have connected?
