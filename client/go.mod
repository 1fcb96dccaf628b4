module harborline.example/tidewater/client

go 1.26.0
