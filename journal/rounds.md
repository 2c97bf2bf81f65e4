# Rounds and gathered leaders
