# Scaling the ground out

## The question, written before the runs

Do 4 and 16 ground machines, each with its own store and fed directly by stations, reach 85% of 4 and 16 times the goodput of one, and do
the others keep 85% while one machine is down? One machine cannot answer it, because its ground nodes share cores, a disk and a loopback device.

I expect two limits. Stations choose a ground node by a hash and not by load, so some nodes get twice the mean. And a file's store follows from
its ID, so all but one in N bytes cross the network a second time.
