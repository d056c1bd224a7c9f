# Each feature through each interface

`tools/timings/timings.py` times them. An inbox of 6,000 deals took 35 s, where settling all 60,000 trades took 3.2 s.
