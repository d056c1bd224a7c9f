package meters

import "testing"

func TestOnlyMoneyMakesAUnitAPrice(t *testing.T) {
	for text, price := range map[string]bool{
		"Received T1/kWh": false, "Feed-in June 2027 /kWh": false,
		"0.08/kWh": true, "$2/kWh": true, "Export tariff (pence/kWh)": true, "export_eur_kwh": true,
	} {
		if priceName.MatchString(text) != price {
			t.Errorf("%q is taken for a price: %t", text, !price)
		}
	}
}
