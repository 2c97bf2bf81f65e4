# The bug round

This round fixes bugs and adds no features. It begins at `84f2faaa`, store version 5.
