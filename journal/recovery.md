# Recovery takes the longest signed history
