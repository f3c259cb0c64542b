# What the fixes of bugs 501 to 516 cost

On 251 random fleets from seed 50001, the mean efficiency is 0.952 before and after, and the mean share ratio 0.921.
