package trace

import "fmt"

// ListRuntimes returns count runtimes that run the given applications in turn, by default the
// four bundled ones. A runtime has the name of its application unless an application repeats;
// then every name ends in the runtime's index, as in claims-00.
func ListRuntimes(count int, applications ...string) []Runtime {
	if len(applications) == 0 {
		applications = []string{"claims", "pharmacy", "cohorts", "kv"}
	}
	var runtimes []Runtime
	for index := range count {
		application := applications[index%len(applications)]
		name := application
		if count > len(applications) {
			name = fmt.Sprintf("%s-%02d", application, index)
		}
		runtimes = append(runtimes, Runtime{Name: name, Application: application})
	}
	return runtimes
}
