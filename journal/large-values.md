# Large values
